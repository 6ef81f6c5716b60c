# Q31: Sound that keepers hand over late outlives the room's retention

State: open

**How it showed.** Seed 70384 of [the stories](../life.md). The gateway could not reach the archive, and the power was then off for a year. The room was to be kept for half a day. The 720
frames that keepers then handed over were stored, and kept.

**Cause.** The fix of [Q15](Q15-retention-of-sound-dated-behind.md) counts the retention of such sound from when it was stored. The archive cannot tell it from new sound that was dated a year behind.

**Fix.** None was tried, and Q15's fix stays, since lost sound is worse. The sound goes one retention after it was stored, or at once with `micmesh archive delete`.

**Test.** `tests/life/test_life.py::test_sound_that_keepers_hand_over_a_year_late_expires_by_its_own_date`, which is expected to fail.

**Cost.** None so far.
