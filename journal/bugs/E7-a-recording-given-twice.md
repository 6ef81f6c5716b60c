# E7: A recording that was there twice ruined `micmesh separate`

State: fixed

**How it showed.** Three talkers' gains fell from 14, 9 and 13 dB to -9, 1 and -5, and it exited with 0.

**Cause.** Copies were looked for only among the channels of one file. The noise that copies share passes for a talker.

**Fix.** Alignment refuses two recordings whose coherence is over 0.8, also where all have one length. With `in_step=True`, or among the channels of
one file, only exact copies are found, as before.

**Test.** `tests/offline/test_library.py::test_a_recording_that_is_given_twice_is_refused`

**Cost.** Two microphones that almost touch might be refused; two of one node had 0.57.
