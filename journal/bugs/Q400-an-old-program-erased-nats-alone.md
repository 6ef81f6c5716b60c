# Q400: An older program erased NATS alone, and the store kept the sound

State: fixed

Found by: [trying to break the archive](../breaking-the-archive.md).

**How it showed.** With one server started on b0bde145 again, `delete` exited with 0 and noted that server as swept. No later sweep reached its store.
Likewise, a room of format 3 with no new gateway stayed open to b0bde145 for a day after its sound had been copied.

**Cause.** Only the running process said that there was a store, and the format changed only when sound first left NATS.

**Fix.** Before its first copy, a mover writes format 4 and `has_store` into the disk's state. Such a disk is swept only when its mover says so.

**Test.** `tests/archive/test_store_mishaps.py::test_a_server_that_runs_an_older_program_for_a_while_has_its_store_swept_afterwards`,
`tests/archive/test_store_mishaps.py::test_a_room_of_format_3_is_shut_to_older_programs_before_its_sound_is_copied`.

**Cost.** The state has one more field.
