# O365: A close just after the clocks were put back was dated ahead

State: fixed

Found by: [the seeded stories of whole meetings](../life.md)

**How it showed.** Seed 501778. Every machine's date was a day ahead, and was put right 3 s before a close. The meeting's retention then passed while the power was off. It was still served afterwards, with no doubt.

**Cause.** [Three clocks date a close](O340-a-close-that-was-dated-ahead.md). The room's does not step, and the proxy read the servers' only every 10 s. So two stale clocks outvoted its own.

**Fix.** A proxy whose own date steps reads the servers' again at once. A close in the quarter of a second before that can still be dated ahead.

**Test.** `tests/life/test_found.py::test_a_meeting_that_is_closed_just_after_the_clocks_were_put_back_expires_in_time`.
