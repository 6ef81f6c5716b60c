# Q501: A node sketched a few blocks that it had just erased

State: fixed

Found by: [trying to break the fast room](../breaking-the-fast-room.md).

**How it showed.** A member erased its newest sound, as it does when it hears late of a mute. Its next batch of sketches was still made from the blocks that had been waiting.
That was so at b0bde145 too. Now, in a jam, a node would also have kept those sketches for the second look.

**Cause.** `Sketcher.erase` covered the kept sketches, and not the blocks that wait for a batch.

**Fix.** It silences those too.

**Test.** `tests/node/test_put_off_work.py::test_erased_sound_is_not_sketched_afterwards`.
