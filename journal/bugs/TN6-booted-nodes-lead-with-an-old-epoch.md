# TN6: After every node has rebooted, they follow an old epoch

State: open

Also: KU15

Found by: the check of the promises (seed 863101), and a tester of the live path

**How it showed.** After 4 of 4 reboots of every node, all followed an epoch below the last, until the gateway protested. No client's epoch fell.

**Cause.** From reading. `Election.receive` only notes the gateway's `LastPlan`, and does not adopt its epoch. A node stands once all have booted, or after 4 s, and leads with a first epoch.

**Left to try.** Take the gateway's epoch, without its groups, before standing.

**Test.** `tests/gateway/test_open_bugs_of_twins.py::test_nodes_that_have_rebooted_follow_no_epoch_below_the_last` is an expected failure.
