# L14: The assertion on two machines' offsets failed once

State: closed, not reproduced

Also: KN53

Found by: CI, before the review of 0b20f5c, which listed it as a lead.

**How it showed.** Once, in CI, with no figures. It has not failed since.

**Cause.** Which it was cannot be known, since no figures were printed, but the possible ones can. Machine 0 reads its clock between a question and its answer, so the round trips bound the offset whatever the load. So only a comparison of the wall clock with the monotonic one can break it. There were two ways: a step of the host's clock, and a process that was stopped between its two readings. The list of offsets could also be empty, if the second launcher rejoined at the very end ([E8](E8-a-late-launcher-and-flaky-tests.md)).

**Fix.** 231ba90 and cbbb218 had removed the first two, and E8's longer run removes the third. The assertion now prints its figures, and its limit is unchanged.

**Never reproduced:** nothing shows that the failure had one of those causes, and no test can show it, so it is off the list of open bugs. If it comes again, its figures will tell.

**Test.** `tests/lab/test_lab_time.py::test_no_stall_makes_a_clock_more_wrong_than_it_says`, `tests/lab/test_lab_time.py::test_a_process_that_is_stopped_between_two_clocks_still_compares_them_rightly`, `tests/lab/test_machines.py::test_a_split_room_goes_on_when_a_machine_dies_and_rejoins`

**Cost.** None.
