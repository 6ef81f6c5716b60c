# KU29: Plain PCM skipped frames, and a frame that nobody published was archived

State: open

Found by: developers of 0.5

**How it showed.** In [one run](../breaking-the-mirror.md) with an erasure at a takeover, plain PCM skipped one or two frames, three times. And in seed 3358 of the explorer, the archive had a frame that no client had been sent.

**Cause.** The first was not traced: those frames may have been the erased ones. In [the second](../false-takeovers.md), a successor rescued the frame, and died between storing and publishing it. It has one content.

**Left to try.** Play the first again, and hold each skipped frame against the erasure. For the second, decide whether history may have such a frame.

**Test.** None. Nothing is known that brings it about every time.
