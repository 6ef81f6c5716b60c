# YO1: A close in an idle room closed a later meeting

State: fixed

Found by: a tester of the last fixes of orders, on real processes

**How it showed.** With the standby dead, a close of `current` in an idle room stood. That proxy lost power at once, and a meeting was opened at the other. When the first had booted, that meeting was closed and its sound in doubt, in 2 of 2 runs.

**Cause.** [HO4](HO4-a-standby-starts-nodes-beyond-a-split.md)'s fix keeps such a stop, and answered with it only in the proxy's folder. Its age lost the time for which that was off, so the later opening seemed earlier.

**Fix.** The gateways that are in touch get the stop before it is saved and answered. They count its age meanwhile. If none is, it still shows, as it did before ([ZL1](ZL1-a-standing-close-closes-a-later-meeting.md)).

**Cost.** One more exchange before that answer.

**Test.** `tests/life/test_told_again.py::test_a_close_in_an_idle_room_spares_the_next_meeting_though_its_proxy_loses_power`
