# KN27: A node that has just booted can lead with an old epoch

State: open

Found by: [the independent check of the promises](../promise-checks.md), with seeds 910001 and 960101.

**How it showed.** Three times, a rebooted node coordinated for a moment with a lower epoch than a neighbour had. No client's epoch fell, since a gateway follows no such plan.

**Cause.** By reading: it stands after 1 s, and a starved neighbour may take longer to remind it of the last plan. The test pauses the neighbour instead.

**No fix was built.** It would have to ask, and wait until most of the roster has answered, which needs a new message.

**Test.** `tests/gateway/test_open_waits.py::test_a_node_that_has_just_booted_waits_for_a_slow_neighbours_plan` is an expected failure.
