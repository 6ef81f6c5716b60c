# KN36: Streams seemed to jump with a gate on every microphone

State: closed, the stream does not jump

Found by: a tester of [U52](U52-a-microphone-that-dies.md)'s fix.

**How it showed.** `order_jump`, once or twice, in rooms whose gates close to digital silence. Of three such rooms that were played again (seeds 52001 to 52003, 12 nodes, 24 s), one had two, of 3.1 and -4.0 ms.

**Cause.** The checker's. Each is one frame at -91 dBFS, which is the last of its 16 bits, where the gate is shut. The checker takes it for an exact match at a wrong lag.
The stream has not moved: the frames after it lie within a sample of those before it.

**Fix.** None. The checker should not place a frame that is so faint. It was left as it is, so that old and new figures compare.
Two gated rooms also had one `order_degraded`, of frames at -83 and -91 dBFS beside an onset. The second was misplaced by 98 ms. The first was not traced further.

**Test.** None.
