# YO2: An earlier stop, learnt from the nodes, muted a later meeting

State: fixed

Found by: a tester of the last fixes of orders, on real processes

**How it showed.** In a split, a muted meeting was closed on the nodes' side. Later the next was opened on the other. The first side's proxy and gateway died, and the split healed. The new meeting was muted and its speech recorded nowhere, in 2 of 2 runs.

**Cause.** Since [HO5](HO5-an-older-unmute-after-a-confirmed-stop.md)'s fix a node hands its stop to the gateway. It comes with no age, so it passed for later than the opening.

**Fix.** That part of HO5's fix is undone: a gateway takes a node's stop in only if it is of the meeting that is to start.

**Cost.** HO5 is open again for openings. Lost speech is the worse of the two.

**Since then.** [A stop holds for the whole room again](../stops.md). Such an opening is now refused, since its gateway hears no nodes. One that is taken all the same goes ahead if the ages show it to be the later. Otherwise it is shown as muted, with the reason.

**Test.** `tests/proxy/test_split_orders.py::test_a_leader_that_hears_most_nodes_lets_no_wrong_id_mute_its_meeting`, and in `tests/gateway/test_overruled_starts.py`, `test_an_opening_goes_ahead_if_the_ages_show_that_the_nodes_stop_came_first`
