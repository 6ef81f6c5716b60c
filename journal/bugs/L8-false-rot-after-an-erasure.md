# L8: An erasure raised the alarm that a disk was damaged

State: fixed

Found by: the review of 0b20f5c, as a lead from its part on a deployed venue.

**How it showed.** `archive_damaged` came in 3 of 10 splits with an erasure, with no disk harmed.

**Cause.** The proxy and both gateways sweep at once. A copy that another had replaced since it was listed read as empty, and
one second look was not enough while that other went on through the page. The periodic scrub also took for rot a copy that
was yet to be erased, and a write that had reached only one server.

**Fix.** A copy is damaged only if it is listed again after it failed to read. One is missing only if a server has nothing of
a segment that both others have. That can still be the work of a gateway which reached just two servers and then died, so the
guide says to check the disk, not to replace it.

**Test.** `tests/archive/test_union.py::test_copies_that_someone_else_erases_while_they_are_read_are_not_taken_for_rot`,
`tests/archive/test_union.py::test_what_the_other_gateway_of_a_split_left_in_an_old_page_is_not_taken_for_rot`

**Cost.** A page that is being swept may be read up to eight times.
