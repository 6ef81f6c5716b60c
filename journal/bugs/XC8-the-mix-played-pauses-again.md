# XC8: The mix played talkers' pauses again, 5 s late and 30 dB too loud

State: fixed

Found by: a tester of the clients, on real processes

**How it showed.** With no fault, 6 to 7 s of a minute's mix were bursts of breath and room noise, over the next words.

**Cause.** Pauses within a turn can come again as nameless remarks. HS3's fix left out only their words, and each remark's own leveller raised the rest to speech.

**Fix.** A remark within a second of a talker's speech gets at most that talker's gain, unless it has [a voice of its own](YP3-a-soft-answer-was-played-faint.md). A pause then counts as quiet, and is left out. The needless nameless streams themselves remain (TK4).

**Cost.** A remark that is 27 dB softer than the talker beside it is not played. The archive has it.

**Test.** `tests/outputs/test_mixer.py::test_a_talkers_pause_that_comes_again_as_a_remark_is_not_raised_to_speech`
