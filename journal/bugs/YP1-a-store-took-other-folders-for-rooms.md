# YP1: A server took other folders in its store for rooms

State: fixed

Found by: a tester of the fix of XO3, on real processes

**How it showed.** A store also had `minutes/2026/board.draft`. The server made a room of `minutes`, and deleted that file as a draft of its own.

**Cause.** XO3's fix took any folder with a numbered one in it for a room.

**Fix.** A room needs an object whose name has one of this archive's keys. The store is listed once a minute.

**Cost.** None.

**Test.** `tests/archive/test_dropped_rooms.py::test_it_is_restored_from_a_backup_of_the_stores`
