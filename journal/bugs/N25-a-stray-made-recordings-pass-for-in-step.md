# N25: One broken microphone made unsynchronised recordings pass for being in step

State: fixed

Found by: a tester of the library.

**How it showed.** `micmesh.separate` was given five phones that had started up to 3 s apart, and a sixth with only hiss, all cut to one length. It found nobody, and raised no error.
And channels of one clock that were 0 to 20 ms late gave talkers at 10.7 and 13.5 dB, for 22.6 and 25.3. That score also counts the lag itself, which alone would give 19.9 and 13.5.

**Cause.** If any recording did not match, the sound was taken to say nothing of any clock. Starts that differed by under 25 ms were left as they were.

**Fix.** The recordings that do match are judged without it. If they are apart, the stray is named in a `ValueError`. If they share a clock, it goes along as before.
Lags of over 5 ms are taken out for the filter, and put back in each talker's sound, so that still has its microphone's time. Those talkers now come at 22.6 and 25.3 dB, once that time is allowed for.

**Test.** `tests/offline/test_library.py::test_a_broken_microphone_does_not_make_recordings_of_one_length_pass_for_being_in_step`, and the one after it.

**Cost.** A second alignment, if a recording is a stray.
