# N147: A gateway that restarted as a short partition ended forgot who had spoken beyond its few nodes

State: fixed

Found by: a tester of N8's fix, with real processes.

**How it showed.** For 17 s the gateway and one node were cut off from the rest, and somebody spoke for 7 s on the other side. The gateway restarted in the last second. That speech was in no stream, in 2 runs of 3.

**Cause.** Only the gateway's memory had the spell in which it lacked the room ([N8](N8-a-talker-beyond-the-gateways-last-nodes.md)). Its announcement went on saying that it needed nothing of the past, so its successor dropped the keepers' reports.

**Fix.** During such a spell, and for a second after it, the announcement says that sound is needed from the spell's start. In two runs of the same case the speech had its stream.

**Test.** `tests/gateway/test_outages.py::test_a_gateway_with_too_few_nodes_tells_its_successor_to_look_back_to_when_it_lost_the_rest`. It checks the announcement, since a stubbed room has a stream for that time in any case.

**Cost.** The gateway's few nodes spool their sound during the spell.
