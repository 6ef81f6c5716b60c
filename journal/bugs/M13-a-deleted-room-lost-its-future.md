# M13: After `delete --all`, a gateway that was behind lost its next meetings

State: fixed

**How it showed.** By reading, and then on virtual time: the gateway stayed within a tombstone of the whole room that reached an hour beyond its clock,
so all new sound would be erased as it was stored. 0b20f5c could leave one that reached a year ahead (B5).

**Cause.** An idle gateway sets its clock on past every tombstone, but it took one that starts at 0 for the room's retention, and left it out.

**Fix.** None is left out. The retention's own never lies ahead of the gateway's clock, unless an earlier version set it there.

**Test.** `tests/gateway/test_calendar.py::test_an_idle_leader_sets_its_clock_on_past_a_time_that_the_room_has_already_had`

**Cost.** A room with such a tombstone from 0b20f5c has its sound dated that far ahead, with the alarm `clocks_disagree`. A gateway that
has a stream does not move its clock, so a deletion with no `--stop` during a meeting still takes as much of the future as that gateway is behind the servers.
