# O360: A close that was only presumed put off a meeting's expiry

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), with `--episodes`

**How it showed.** Seed 200153. After a long power cut, a proxy came back with a backup in which a closed meeting was still open, and reached no holder that knew better.
It closed the meeting as of the end of its hours. The retention was then dated from that, so the sound was served, with no alarm, for up to those hours too long.

**Cause.** Of several closes the latest date stood, since a clock may be behind.

**Fix.** If a person has closed the meeting, only such closes date its expiry.

**Test.** `tests/life/test_found.py::test_a_holder_that_missed_the_close_does_not_put_off_the_expiry`.
