# N240: Deleting one old stream destroyed the speech that the gateway had yet to fetch

State: fixed

Found by: a tester of the operator's commands, with real processes.

**How it showed.** `archive delete --stream` of an earlier meeting's stream, while a gateway caught up, lost 281 s of a 300 s outage. It exited with 0.

**Cause.** Without `--start` and `--stop`, the tombstone reached from 0 to the room's newest frame. Nodes erase their microphones' sound for a tombstone's whole span, whichever stream it names.

**Fix.** A stream's tombstone is cut to that stream's own first and last frame. One that has not ended is deleted up to the room's newest frame if it keeps up with that. If it lags, the command says so and exits with 1.

**Test.** `tests/archive/test_honest_commands.py::test_the_tombstone_of_a_stream_reaches_no_further_than_that_stream` and `test_the_deletion_of_a_stream_whose_end_is_not_saved_is_not_called_done`.

**Cost.** A stream that is live, or whose gateway has died, must be deleted again once it has ended. Within the stream's own time, nodes still erase what they hold of everybody.
