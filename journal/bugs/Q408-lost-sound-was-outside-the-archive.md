# Q408: The oldest sound, once lost, was said to be outside the archive

State: fixed

Found by: [trying to break the archive](../breaking-the-archive.md).

**How it showed.** Every store had lost the room's first objects. `verify`, `export` and `delete` of that span said that it was outside the archive. Only a wider span showed the damage.

**Cause.** The archive was taken to begin at its first readable frame.

**Fix.** A span before that frame is held against the catalogues, and is said to be damaged if they owe any of it.

**Test.** `tests/archive/test_store_mishaps.py::test_the_oldest_sound_is_not_said_to_be_outside_the_archive_when_every_store_has_lost_it`.
