# O220: A talker was lost while the gateway followed a lone node's time base

State: fixed

Found by: [the explorer](../explorer.md), with brief seed 800000 at b58c6861.

**How it showed.** A gateway and one node restarted, cut off from the rest. A talker came and went among the others meanwhile, and was in no stream, though the nodes told of them.

**Cause.** The lone node began a time base of its own. On joining the room's, the gateway counted itself absent only since it had last heard a coordinator, though that one knew nothing of the room.

**Fix.** It has been absent from a time base since it last followed a coordinator in that one. If it never has, it has missed all of it.

**Test.** `tests/gateway/test_owed_sound.py::test_a_talker_who_came_and_went_has_a_stream_though_the_gateway_first_followed_a_lone_nodes_time_base`. Seed 800000 passes.

**Cost.** A talker whom both sides found may have a stream from each.
