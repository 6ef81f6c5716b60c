# B16: Spreading the archive removed copies of another room

State: fixed

Found by: the review of 0b20f5c, in its part on saving.

**How it showed.** After `micmesh host hall`, `micmesh host --hosts ...` removed two of `hall`'s three copies, uncopied.

**Cause.** Only the room that was named was copied, and nothing was if the hosts had been remembered before.

**Fix.** It refuses while a retiring server holds another room, and says what to do. It always copies before it removes.

**Test.** `tests/archive/test_honest_commands.py::test_spreading_the_archive_removes_no_copy_that_it_has_not_copied`

**Cost.** A machine that has hosted two rooms cannot be spread until one is moved away.
