# Y11: A leader that its standby heard, and no node did, kept the room

State: fixed

Found by: [an attack on the fixes](../attacks.md#takeovers-and-owed-sound) of takeovers and owed sound.

**How it showed.** The leader's lease ran out, and the room stayed silent beside a healthy standby.

**Cause.** The leader heard the nodes, so it did not announce that it was deaf (Y1).

**Fix.** It also announces that when it has heard nodes for 3 s, and none has answered its polls. That alone did new harm: if no node heard the standby
either, it deposed the leader and asked for ever, and the leader then waited for it. So a candidate's requests hold other gateways back for only 10 s.

**Test.** `tests/gateway/test_split_rooms.py::test_a_standby_takes_over_from_a_leader_that_it_hears_and_no_node_does`, and the two that follow it.

**Cost.** Such a takeover comes about 5 s after the fault. If no node hears either gateway, and then only the old leader is heard again, the room
comes back up to 11 s later than it did.
