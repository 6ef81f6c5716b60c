# U14: A proxy did not start while its file was being written

State: fixed

Found by: [a trial of the transcripts](../breaking-the-transcripts.md).

**How it showed.** A proxy that was started as another stopped found its file of orders locked. It gave up, and advised removing the file.

**Cause.** A stopped proxy's last write goes on in a thread, and SQLite waits only 5 s for a lock. The whole suite was running, so a slow sync is the likely holder; that was not observed.

**Fix.** A start waits two minutes for the lock.

**Test.** `tests/proxy/test_room_file.py::test_a_start_waits_for_the_last_write_of_the_proxy_before`.

**Cost.** A file that stays locked is reported after two minutes.
