# D8: A stolen node could move the room's calendar, and stop the room for good

State: partly fixed

**How it showed.** The thief became time master and made the count jump by a year while the gateway restarted. The next gateway set its
calendar a year on, and no frame came again.

**Cause.** A successor dated itself by room time, which any node can set. A first fix believed jumps of up to 45 minutes.

**Fix.** Each node answers a takeover with the Unix time that its own crystal has counted on from the last announcement. Room time
moves a gateway's clock, or gives old slots their meaning, only if it agrees with that clock or two nodes confirm it. A standby
that has asked nobody yet goes by the announcement that it heard itself.
**Open:** two stolen nodes can confirm each other, and moved the calendar by 40 minutes. One can still use the 0.3 s of tolerance, or after a blackout
a recording ([S11](S11-a-recorded-announcement-sets-the-clock-back.md)). Left to try: most of the nodes that answer must confirm it.

**Test.** `tests/gateway/test_calendar.py::test_a_stolen_node_can_neither_move_the_calendar_nor_stop_the_room_for_good`.
The expected failure is `tests/gateway/test_calendar.py::test_two_stolen_nodes_cannot_move_the_calendar`.

**Cost.** Nine bytes in each answer. A restarted gateway waits for three answers, or 0.2 s, before it checks its clock. If fewer than
two nodes remember a leader, it keeps its machine's time, as after a blackout.
