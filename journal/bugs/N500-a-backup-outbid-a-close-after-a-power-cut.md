# N500: After a power cut, a backup still switched the microphones on after a close

State: fixed

Found by: a tester of O208's fix, with real processes

**How it showed.** As in [O208](O208-a-backup-with-two-blind-spans.md), but the gateway and the nodes had lost power before the restore. The meeting was open again, and about 400 frames were heard and archived, with no alarm.

**Cause.** O208's fix knew the folder's order only until a gateway had answered. Here only the archive knew of the close, and it answered later.

**Fix.** The order is known by the blind span of any later start, answered or not. In the same case the room was then muted, and nothing was heard or archived.

**Test.** `tests/proxy/test_old_folders.py::test_nor_does_it_if_only_the_archive_knows_of_the_close_and_answers_after_a_new_gateway`.

**Cost.** None.
