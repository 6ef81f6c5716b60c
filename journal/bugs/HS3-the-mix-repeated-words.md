# HS3: The mix repeated scraps of a talker's words, 5 s later and 10 dB too loud

State: fixed

Found by: a tester of [WK47](WK47-outputs-leave-out-late-speech.md)'s fix, on real processes.

**How it showed.** Once or twice a turn, with no fault, and also just after a mute.

**Cause.** Outputs had begun to play nameless remarks. Those have margins with the talker's own words, and the leveller learned from their faint start.

**Fix.** A remark is left out wherever a talker was played, and no frame of it is over 6 dB above the speech level. The find's script was not run again.

**Cost.** Outputs again lack a nameless interjection. Other late speech from before a mute can still be played after it.

**Test.** `tests/outputs/test_mixer.py::test_a_nameless_remark_is_played_unless_it_would_repeat_a_talker`.
