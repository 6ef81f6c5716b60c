# V2: `verify` judged another copy than a reader gets

State: fixed

Found by: [holding `verify` against a plain reader](../breaking-the-cheap-room.md).

**How it showed.** One frame was stored twice, in all 25 pairs of five forms: saved, stored early, another version of either, and with the wrong sound.
For 6 pairs `archive verify` disagreed with what a reader got. It passed a frame that was stored early, though the `saved` that a reader gets with it was another version's.

**Cause.** To hold no sound, it had come to check each segment by itself, and to pass every frame that had one good copy. A reader may take the frame from one copy and its `saved` from the other.

**Fix.** A page in which any frame is stored twice is read and judged whole, as before. Frames are stored twice only while keepers are late.

**Test.** `tests/archive/test_verify.py::test_it_finds_damage_if_and_only_if_a_reader_gets_a_frame_that_is_not_as_saved`.
