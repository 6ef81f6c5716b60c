# ED5: The inner headers of joined WAVs were read as sound

State: fixed

Found by: a tester of phones and files, at 7da82d50

**How it showed.** After the first inner header, 24-bit sound was noise.

**Cause.** A stated size was never believed.

**Fix.** It is believed if another WAV begins there. Each part is then decoded by itself.

**Cost.** None.

**Test.** `tests/offline/test_odd_recorders.py`

**Rerun.** Both forms of the tester's script no longer showed it.

It was later widened: see [FW3](FW3-joined-wavs-with-no-size.md).
