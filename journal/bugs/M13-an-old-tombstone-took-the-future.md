# M13: An old tombstone of the whole room still took its future

State: fixed

Found by: [an attack on the fixes](../attacks.md#destroying-saved-sound) of erasing and expiry.

**How it showed.** `delete --all` of 0b20f5c could leave a tombstone that reaches a year ahead (B5). On virtual time, a gateway stayed
within such a one, where all new sound is erased as it is stored.

**Cause.** An idle gateway sets its clock on past every tombstone, but it took one that starts at 0 for the room's retention, and left it out.

**Fix.** None is left out. The retention's own never lies ahead of the gateway's clock, unless an earlier version set it there.

**Test.** `tests/gateway/test_calendar.py::test_an_idle_leader_sets_its_clock_on_past_a_time_that_the_room_has_already_had`

**Cost.** A room with such a tombstone from 0b20f5c has its sound dated that far ahead, with the alarm `clocks_disagree`.
