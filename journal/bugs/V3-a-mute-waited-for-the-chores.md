# V3: A mute waited for the gateway's chores

State: fixed

Found by: [timing mutes in a room of real processes](../breaking-the-cheap-room.md).

**How it showed.** From the order to a node's stop, eight mutes took 25 to 157 ms, with a mean of 69. The nodes sent sound for that long.

**Cause.** An order comes over HTTP, between two steps, and did not step the gateway. So it left with the next whole step, and a steady gateway now takes one only every second slot.

**Fix.** The gateway's process takes a whole step as soon as the order for the nodes changes. The same eight mutes then took 17 to 47 ms, with a mean of 31.
The simulator's gateway now does the same.

**Test.** `tests/gateway/test_prompt_orders.py::test_a_stop_is_sent_to_the_nodes_though_no_time_passes`, and the test after it.
