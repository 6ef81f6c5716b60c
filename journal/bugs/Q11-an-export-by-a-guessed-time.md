# Q11: An export by a guessed time held sound from before its meeting

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** In the seeded stories, a proxy whose date was behind started while the gateway was out of reach. The export of a
meeting that was opened then had what the room had said after the last close.

**Cause.** Until a gateway has answered, orders are dated by a guess. Erasures waited for the true times, and readers did not.

**Fix.** Exports, clips and transcripts of such a meeting are refused with 503 until a gateway has told the time.

**Test.** `tests/proxy/test_old_folders.py::test_a_meeting_whose_times_are_guessed_is_not_read_until_the_gateway_has_told_the_time`

**Cost.** A meeting that was opened or stopped by a guess can be read only with `micmesh archive` meanwhile.
