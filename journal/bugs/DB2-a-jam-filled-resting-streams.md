# DB2: A jam filled resting streams with whoever spoke

State: partly fixed

Found by: a tester of the 1 dB promise.

**How it showed.** With two jams of 8 s, two rare talkers' streams in board 810002 became a neighbour's, and missed 155 times.

**Cause.** With no head, every stream is a bare microphone, and nothing counted that sound.

**Fix.** A resting talker's fallbacks count against [their purse](../the-purse.md), unless their reference is the loudest. Eight jammed rooms went from 1,491 misses to 164.

**Test.** `tests/gateway/test_purses.py::test_with_no_head_a_resting_stream_ends_unless_its_microphone_is_the_loudest`.

**Still open.** One of those rooms missed 130 times. A turn that is under way when the jam begins is not counted, nor is a stream that is born in it. [A7](A7-the-1-db-promise-is-missed.md) has the expected failure.

**Cost.** In those rooms wrong links went from 4 to 8, ghosts from 13 to 18, and unlinked changes from 2 to 13. A talker whose stream is spent in a jam has no live stream until a head is heard again.
