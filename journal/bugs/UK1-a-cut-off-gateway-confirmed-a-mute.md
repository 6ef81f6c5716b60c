# UK1: A gateway that was cut off confirmed a mute while every node listened

State: fixed

Found by: a tester of the core, with real processes.

**How it showed.** A muted room was split, with a proxy and a gateway on one side, and unmuted on the other. A mute on the first side got `confirmed`, in 3 of 3 runs.

**Cause.** A mute of a room that seems muted changes no revision, so the nodes' acknowledgements of the first mute stood for the second.

**Fix.** A gateway asks the nodes anew at each stop of the latest meeting.

**Cost.** A repeated mute waits for the nodes as the first did, and names any that has been switched off since.

**Test.** `tests/proxy/test_split_orders.py::test_a_second_mute_is_not_confirmed_on_the_nodes_word_for_the_first`
