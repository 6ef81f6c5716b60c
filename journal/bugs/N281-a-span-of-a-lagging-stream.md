# N281: The deletion of a span of a stream that lagged was called done

State: fixed

Found by: a tester of N240's fix, with real processes.

**How it showed.** `archive delete --stream` with `--start` and `--stop`, while a gateway caught up, exited with 0. Another 57 s of that span were then saved.

**Cause.** [N240](N240-one-stream-took-an-outage.md)'s fix cuts the tombstone to what the archive has of the stream, and said so only if no `--stop` was given.

**Fix.** It warns, and exits with 1, whenever a stream that has not ended is saved over 2 s less far than the order and the room reach.

**Test.** `tests/archive/test_honest_commands.py::test_the_deletion_of_a_span_of_a_stream_that_lags_is_called_done_only_as_far_as_that_is_saved`.

**Cost.** None.
