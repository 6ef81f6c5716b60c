# N241: An export of an open meeting was called whole while its gateway was away

State: fixed

Found by: a tester of the operator's commands.

**How it showed.** With real processes, the gateway was off for 20 s. An export of the open meeting had 7 s of 32, said `whole`, and exited with 0.

**Cause.** [N20](N20-a-transcript-from-an-outage-is-called-whole.md)'s fix asked whether saving had caught up only from a mute or a close on.

**Fix.** An export of a meeting that still listens is never whole. It has `MISSING.txt`, which says why, and its command exits with 1.

**Test.** `tests/archive/test_honest_commands.py::test_an_export_of_a_meeting_that_is_still_open_is_not_called_whole`.

**Cost.** That holds even when all is well. Mute or close the meeting first.
