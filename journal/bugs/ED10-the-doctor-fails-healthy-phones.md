# ED10: The doctor fails healthy phones before a meeting

State: fixed

Found by: a tester of phones and files, at 7da82d50

**How it showed.** With four healthy phones and no meeting, `doctor` said that all dropped samples, and exited with 1.

**Cause.** Phones rightly send nothing then, or in a mute.

**Fix.** A bridged node gives its share of recorded time only if the room listened throughout. Otherwise a note says that the phones were not checked.

**Cost.** None.

**Test.** `tests/gateway/test_doctors_limits.py`

**Rerun.** It exited with 0.
