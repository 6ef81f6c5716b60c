# O63: Expired sound was kept with no alarm

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), played by a developer.

**How it showed.** In seed 78175 the power was off for a day, and the room's clock did not count it. 204 frames outlived the room's retention, and no alarm asked for a person.

**Cause.** The alarm looked only at the oldest segment, which had been stored while the servers' date was ahead.

**Fix.** It looks on until it finds one that has expired.

**Test.** `tests/archive/test_wrong_clocks.py::test_expired_sound_raises_the_alarm_behind_older_sound_that_was_stored_under_a_late_date`

**Cost.** A gateway whose clock is behind may list more pages.
