# R51: A few nodes that had outlived the rest never found anyone again

State: fixed

Found by: not recorded; it showed by reading.

**How it showed.** By reading, and then in a test. With fewer than eight nodes left, and fewer than half, a new talker got no stream for as long as that lasted.

**Cause.** The tracker confirms no track while it seems cut off from the room, since it would find the known talkers again under new ids. Nothing ended that wait.

**Fix.** Nodes that have the gateway wait 30 s for the rest. Whoever they then find goes back to when the room went [blind](X21-nobody-is-found-in-a-jam.md).
A coordinator that was elected among the few did not know that it was blind, and lost its first 30 s. It now counts the nodes that its tracker awaits.

**Test.** `tests/node/test_coordinator.py::test_a_few_nodes_that_have_outlived_the_rest_find_a_talker_if_they_have_the_gateway`.

**Cost.** In a split of over 30 s, the gateway's small side may give a known talker a second stream. That was not measured.
