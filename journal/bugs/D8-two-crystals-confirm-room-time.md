# D8: Stolen nodes could move the room's calendar, and stop the room for good

State: partly fixed

Found by: the review of 0b20f5c, in its part on security.

**How it showed.** The thief became time master and made the count jump by a year while the gateway restarted. The next gateway set its
calendar a year on, and no frame came again. After a first fix, two stolen nodes still moved it by 40 minutes.

**Cause.** A successor dated itself by room time, which any node can set. Later it believed any two nodes.

**Fix.** Each node answers a takeover with the Unix time that its own crystal has counted on. Room time moves a gateway's clock, or gives old slots their meaning,
only if it agrees with that clock, or if two nodes and most of those that tell a time confirm it. The gateway stops waiting for answers early only when most of the room agrees.

**Open:** thieves who are most of the nodes that a gateway hears can still move its clock. No fix is possible from the nodes alone: a gateway whose machine booted with a
wrong date, in an honest room, hears just the same, and must follow.
An attempt failed: the gateway refused any step of over 5 s where the proxy's date sided with its own. That held five thieves of six off. But a host that is halted with its clock shows just that too,
and `micmesh host` has gateway, proxy and archive on one. After a halt of 40 s in an honest room, all later frames were dated 40 s early, and 40 s of sound were never fetched. That is worse than the bug.

Refusing was tried as well: a gateway that would have to set its clock on by over 5 s waits instead. Five thieves of six then moved no date, but the room published nothing in the 20 s that were played. Nor did an honest room whose gateway booted 40 s behind, which today has 316 frames with true dates.
Waiting cannot end that, since both clocks run on at one rate, and so differ by as much for ever. A gateway must then follow in both rooms, keep its own date in both, or stop both for good. Each is wrong in one of the two.

**Test.** `tests/gateway/test_calendar.py::test_a_stolen_node_can_neither_move_the_calendar_nor_stop_the_room_for_good`, `::test_stolen_nodes_cannot_move_the_calendar_unless_they_are_most`.
The expected failure is the case `most` of that last test.

**Cost.** Nine bytes in each answer. A restarted gateway waits up to 0.2 s before it checks its clock. If fewer than two nodes remember a leader, it keeps its machine's time, as after a blackout.
