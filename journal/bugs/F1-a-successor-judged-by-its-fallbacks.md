# F1: The checkers gave a successor to the wrong talker

State: fixed

Found by: the review of 0b20f5c, in its part on the 1 dB promise.

**How it showed.** In 13 rooms under faults, 735 of 860 misses were in streams that the audit gave to another talker than the rest of their chain. A successor that muted its talker passed, as nobody's.

**Cause.** Each stream was given to the talker in all its sound, and a fallback must carry whoever is speaking.

**Fix.** In the audit and in `micmesh check`, a stream answers for its chain's talker, and also for the one in all its sound unless that rests on rightful fallbacks.
`never_worse_by_all_sound` and `snr_violations_by_all_sound` have the old count. This changes a count and not the system, and only where there are takeovers.

**Test.** `tests/audit/test_planted_successors.py`, and `tests/check/test_takeovers.py::test_a_successor_that_mutes_its_talker_misses_the_1_db_promise` with the one after it.

**Cost.** A wrong fallback within 6 dB of the best microphone is excused.
