# O364: A file of orders that was only locked was to be removed

State: fixed

Found by: reading the fix of [U14](U14-a-locked-file-was-called-unreadable.md).

**How it showed.** If the file stayed locked for two minutes, or its permissions were wrong, a proxy advised removing it. A gateway set a locked one aside by itself. Either could lose a mute or an erasure that no other holder had yet.

**Cause.** Every error of SQLite was taken for damage.

**Fix.** The advice follows SQLite's error code. Only a damaged file is to be given up, by moving it. A gateway refuses to start on a locked one.

**Test.** `tests/proxy/test_room_file.py::test_a_file_that_stays_locked_is_neither_set_aside_nor_said_to_be_damaged`.
