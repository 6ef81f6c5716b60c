# W52: A stream was muted as it moved

State: fixed

Found by: not recorded; it showed while A7's misses were traced.

**How it showed.** Two or three frames were muted just before a stream went to its talker's new track.

**Cause.** A doubt holds as soon as it is heard, and a plan from a later slot. In between, the doubt was of the place that the stream had not yet left.

**Fix.** A head also doubts the track that the newest plan gives its stream.

**Test.** The rule that mended it went with [the learned choice](../one-learned-choice.md). `tests/node/test_guessing_head.py::test_a_stream_carries_its_microphone_while_its_person_speaks_at_another_track` now covers it.

**Cost.** None.
