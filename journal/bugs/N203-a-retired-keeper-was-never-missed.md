# N203: A `saved` that waited behind a hole named a keeper that had been wiped 6 s before

State: fixed

Found by: the independent check of the promises, on seed 880001.

**How it showed.** 36 rescued frames were first called saved on a node that had lost its disk 5.8 s earlier. The archive has them.

**Cause.** That keeper had joined a group, and was retired. A retired keeper was no longer watched once all was in the archive, so its death did not have [A11](A11-wiped-keepers-and-booted-leaders.md)'s frames saved again.

**Fix.** Retired keepers are watched for as long as any `saved` waits behind a hole.

**Test.** `tests/gateway/test_saved_behind_a_hole.py::test_a_saved_that_has_waited_for_its_turn_names_no_keeper_that_was_wiped_meanwhile`.

**Cost.** They go on reporting meanwhile, for a minute at most.
