# UC6: After a quiet minute, outputs were 11 to 15 dB too loud

State: fixed

Found by: a tester of the clients, with `micmesh rtp` and synthetic voices.

**How it showed.** Nobody spoke for 80 s. The next turn began at -8 dBFS, and took 7 s to come down.

**Cause.** In a long quiet a head's `active` drifts over 0.5 on bare noise. The leveller took that noise for the talker's true level, and their speech for a knock.

**Fix.** It learns nothing from steady sound below its level. That alone did not help on real processes, probably since filtered noise is not steady.
So it also remembers a level that it has given up, and goes back to it as soon as such sound comes again. The drift of `active` was not changed.

**Cost.** A second howl can turn a talker down as far as the first did, at once.

**Test.** `tests/outputs/test_mixer.py::test_noise_that_a_head_takes_for_speech_does_not_make_the_next_turn_too_loud`.
The find's script passed, once on the final code. The two turns' first seconds had -23 and -16 dBFS, and a new talker's have -17.
