# M73: A short retention withheld new sound that was dated a little behind

State: fixed

Found by: a seeded story of the slow tests, during [an independent attack on the fixes](../attacks.md#counted-time-and-the-register) of expiry.

**How it showed.** Seed 176 of [the stories](../life.md). A room was kept for a minute, and its clock was over a minute behind. 140 new frames could not be read, and there was no alarm. None was destroyed.

**Cause.** A segment's age counted from when it was stored only if that was over five minutes after its date.

**Fix.** A tenth of the retention is enough, if that is less.

**Test.** `tests/archive/test_wrong_clocks.py::test_a_short_retention_withholds_no_new_sound_that_is_dated_two_minutes_behind`.

**Cost.** With a retention of under 50 minutes, sound that an outage delays is readable for longer by that delay. A clock that is less behind still has its sound withheld that much early.
