# M14: `archive delete` left sound that it had been told to delete

State: fixed

Found by: [an attack on the fixes](../attacks.md#destroying-saved-sound) of erasing and expiry.

**How it showed.** After the command was killed, giving it again said "no such audio", and the disks still had the sound. And with a span
whose end was still on the keepers, it exited with 0, and that end was saved afterwards.

**Cause.** It counts only frames that can be read, and did nothing if there were none. Its tombstone ends at the newest frame, on purpose.

**Fix.** If it finds nothing, it still sweeps the disks. If `--stop` lies beyond the newest frame and a stream is open, it says so and exits with 1.

**Test.** `tests/archive/test_honest_commands.py::test_a_deletion_that_was_cut_short_is_finished_by_giving_it_again`,
`tests/archive/test_honest_commands.py::test_a_deletion_of_a_span_whose_end_is_yet_to_be_saved_is_not_called_done`

**Cost.** A stream that a dead gateway left open makes such a command exit with 1, until another gateway ends it.
