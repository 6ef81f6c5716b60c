# L5: An idle room's time could go back after a blackout

State: fixed

Found by: the review of 0b20f5c, as a lead from its part on saving.

**How it showed.** By reading: a gateway with a wrong date came to lead before the archive or the proxy answered, and a meeting
could then be dated over an earlier one, or inside a tombstone.

**Cause.** A gateway checked its clock only as it came to lead, and no disk of its own keeps an idle room's time.

**Fix.** The proxy's folder and the register keep it, and the proxy tells a gateway that is behind. A leader with no stream sets
its clock on past that, and past the archive's frames and tombstones. If two meetings share a time all the same, neither's
erasure takes it.

**Test.** `tests/gateway/test_calendar.py::test_an_idle_leader_sets_its_clock_on_past_a_time_that_the_room_has_already_had`,
`tests/proxy/test_destroying.py::test_no_order_is_dated_by_a_gateway_whose_clock_has_gone_back`

**Cost.** Such a gateway starts afresh once. Until it has, which waits for its unsaved frames, the room cannot be opened.
