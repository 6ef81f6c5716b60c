# Q405: Sound could be left in a folder that no erasure reaches

State: fixed

Found by: [trying to break the archive](../breaking-the-archive.md).

**How it showed.** `--store` could be changed from one folder to another while the first had objects. And if it named a mount point whose disk was away, objects were
written under it, where the disk hides them when it is back.

**Cause.** Only the default folder was checked for objects. The mount point had only a note in the manual.

**Fix.** The last folder is checked, whichever it is. A server remembers that its store is a mount point, and counts it as away while it is none.

**Test.** `tests/archive/test_store_mishaps.py::test_a_store_that_still_has_sound_is_not_left_for_another`,
`tests/archive/test_store_mishaps.py::test_no_sound_moves_under_a_mount_point_whose_disk_is_away`.
