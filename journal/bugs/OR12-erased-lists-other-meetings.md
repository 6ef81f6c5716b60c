# OR12: A meeting's `erased` had other meetings' times

State: fixed

Found by: a tester of the core, as a lead

**How it showed.** After one `archive delete` across two meetings, each listed the whole span as erased from it.

**Cause and fix.** That command names its whole span in each take. The list is now cut to the meeting.

**Test.** `tests/life/test_archive_delete.py::test_a_meeting_lists_only_its_own_part_of_a_deletion_as_erased`.
