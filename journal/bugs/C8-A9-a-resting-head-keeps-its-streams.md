# C8, A9: A head rested for up to 72 s, and kept its streams meanwhile

State: partly fixed

Also: WK26

Found by: the review of 0b20f5c, in its part on order, and in its check of the promises.

**How it showed.** A stream stayed degraded for over 30 s after an overload, beside idle nodes. A head that could never keep up kept it so for good.

**Cause.** Rests grew to 72 s. The coordinator heard of a rest only if the head was queueing for a processor, and never moved its streams.

**Fix.** A rest lasts at most 24 s. At its third in a row a head says that it gives up. For 120 s it then only sends, and another head stands in, or another sender.
Where other heads are queueing too, the room first sheds heads and senders, since all may share one machine. If that is not enough they are relieved too, and give their
seats to other nodes, until a node with time is found. A first form never moved those, and could give a stream back to a head that had given up.

**Open:** most checks of the promises on a busy machine have still had streams that were degraded 30 s after the last fault. If no node has time, nothing can filter, and no fix is possible: the streams stay degraded until 24 s after that ends, with the alarms `frames_degraded` and `processors_short`. Where most nodes are late, no head is relieved any more, since [a new one only adds work](../overload.md). A room that had relapsed waited up to 40 s more before it filtered, and now waits 20 s at most (`tests/node/test_starvation.py`). So a room that stays overloaded fails a try twice as often. In [the check of seed 850001](../promise-checks.md)
all nodes shared overloaded processors, and [X5](X5-too-many-streams-in-an-echoing-room.md) added to their work.

**Test.** `tests/node/test_relief.py`, `tests/node/test_load_shedding.py::test_a_head_that_gives_up_goes_on_sending_and_others_filter_its_stream_for_a_while`, `::test_streams_leave_a_crowded_machine_for_nodes_that_have_time`,
`tests/node/test_overload.py::test_a_starved_head_rests_for_longer_each_time_but_always_tries_again`.
The expected failure is `tests/node/test_relief.py::test_a_room_whose_every_node_is_overloaded_is_not_left_degraded`.

**Cost.** Protocol: `Overloaded` has one more field, and may have no level. A new head must learn the room, and only a try shows whether a node has time, which takes some 5 s for each pair.
[A move was measured](../attacks.md#fallbacks-and-load) with real processes.
