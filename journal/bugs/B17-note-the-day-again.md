# B17: A server that had lost its note of a day passed the scrub

State: fixed

Found by: the review of 0b20f5c, in its part on saving.

**How it showed.** Read alone it had nothing, in 2 of 200 damaged disks.

**Cause.** Only storing a segment wrote that note.

**Fix.** Whoever counts the pages of a day that the server did not list writes the note again.

**Test.** `tests/archive/test_honest_commands.py::test_a_server_that_scrub_has_passed_can_be_read_alone`

**Cost.** None.
