# N2, N4: A talker who came and went while the gateway was heard but deaf was in no stream

State: fixed

Found by: a tester of failover

**How it showed.** For 46 s the nodes heard the gateway, and it heard none of them. One talker spoke for 18 s of that and left. None of it was in any stream, and there was no alarm.

**Cause.** Nodes took any announcement for a sign that the gateway knew what the room was doing. So they did not remember the stream that ended.

**Fix.** An announcement counts only if its gateway is not deaf, and has the node's newest plan (`ReplicaSet.attends`). That also covers one that misses only the coordinator.

The test showed one more way to lose that talker, which the tester also found (N4): every node reboots, and room time lives on. Nodes told of the streams on their disks only if room time had begun anew. They now tell in any case.
Other nodes may have heard more, so such a report ends no stream, and a later one that goes further gets a linked stream for the rest.

**Test.** `tests/gateway/test_outages.py::test_a_talker_who_came_and_went_while_the_gateway_was_heard_but_deaf_gets_a_stream`, and
`::test_a_node_that_rebooted_while_a_talker_spoke_unattended_does_not_cut_their_stream_short`.

**Cost.** One more field in a `Lifetime`.
