# C14: `same_talker` links formed a loop

State: fixed

Found by: the review of 0b20f5c, in its part on order.

**How it showed.** Two coordinators linked the same two streams in opposite directions, and clients got both links.

**Cause.** The gateway told each link of each plan.

**Fix.** It tells no link between streams that are joined already.

**Test.** `tests/gateway/test_both_sides.py::test_two_coordinators_that_link_the_same_streams_in_opposite_directions_make_no_loop`

**Cost.** None.
