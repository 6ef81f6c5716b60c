# N8: Whoever came and went beyond the gateway's last few nodes was in no stream

State: fixed

Found by: a tester of partitions, with real processes.

**How it showed.** For 17 s the gateway and one or two nodes were cut off from the rest. Somebody spoke for 7 s meanwhile, and the larger side gave them a stream and ended it. None of it was fetched, and nothing said so.

**Cause.** The gateway's own node became a coordinator, so the gateway noted no absence. That coordinator was blind, which counted as an absence only after 20 s. The keepers' reports of streams outside an absence are dropped.

**Fix.** Any time in which the gateway's coordinator is blind, and has too few nodes to find anyone, counts for those reports. A side that can find talkers is left as it was, since it has streams of its own for them.

**Test.** `tests/gateway/test_outages.py::test_a_talker_who_came_and_went_beyond_the_gateways_last_few_nodes_gets_a_stream`

**Cost.** None.
