# E7: A recording that was there twice ruined `micmesh separate`

State: partly fixed

**How it showed.** Three talkers' gains fell from 14, 9 and 13 dB to -9, 1 and -5, and it exited with 0.

**Cause.** Copies were looked for only among the channels of one file. The noise that copies share passes for a talker.

**Fix.** Alignment refuses two recordings whose coherence is over 0.8, also where all have one length. A first form thereby refused one talker in a dry,
quiet room, where any two microphones have up to 0.94. So the limit now rises with what most pairs have, as far as 0.97. With `in_step=True`, or among the channels of
one file, only exact copies are found, as before.
**Open:** a copy that has been through a lossy codec passes in such a dry room or among only two recordings, and through Opus at 20 kbit/s it passed in a usual room too.
One that was coarsely rounded took the worse talker's gain from 11 dB to -10, with no error. Left to try: look for shared noise in the pauses alone.

**Test.** `tests/offline/test_library.py::test_a_recording_that_is_given_twice_is_refused`, and the test after it.
The expected failure is `tests/offline/test_library.py::test_a_copy_that_has_been_through_a_coarse_codec_is_refused`.

**Cost.** Two microphones that almost touch might be refused; two of one node had 0.57.
