# Q406: A mistyped line of the rooms file removed its room

State: fixed

Found by: [trying to break the archive](../breaking-the-archive.md).

**How it showed.** `fir https://fir:8700`, `fir oak` or `- fir` was taken for the name of a new room, so the archive's servers would shut `fir` out while they ran.

**Cause.** Any printable text was a name.

**Fix.** A name has only letters, digits, `-` and `_`. Otherwise the line is named in the log, and the rooms stay as they were.

**Test.** `tests/archive/test_store_mishaps.py::test_a_mistyped_line_of_the_rooms_file_removes_no_room`.
