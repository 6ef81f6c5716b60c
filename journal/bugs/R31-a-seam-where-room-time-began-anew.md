# R31: A stitched stream skips or repeats up to 32 ms where every node has rebooted in an outage

State: open

Found by: [an attack on the fixes](../attacks.md#mutes-and-closes) of mutes and closes.

**How it showed.** The gateway was off, and every node rebooted. At the takeover `Client.frames` repeated 27 ms. On virtual time, six rooms of six skip or repeat 15 to 25 ms there.
P54 promises no gap and no repeat, and P44 no gap. Their check allows 32 ms, so it passes, but the promises' words are broken. Each frame's `captured_at` is true.

**Cause.** Room time began anew, so the new stream's frames lie between the old one's. `rebased` takes the nearest slot, and readers join whole frames by `from_seq`.

**Fix.** A stitcher was built that cuts a successor's frames on its predecessor's grid. In six rooms of six that closed the seam within the talker's id, and opened one of 15 to 47 ms, always a skip,
at the plain link that follows a second later. So it lost more sound than it mended, and was not kept. Two grids that differ must meet somewhere, unless a frame may have another length, on which every reader counts.
Rounding down would make every seam a repeat, but one of up to 64 ms, which the check forbids.
Left to try: nodes serve their old frames uncut, and the gateway dates them by the old grid, so that the seam falls into the power cut. A request would have to name its time base.

**Test.** `tests/gateway/test_owed_sound.py::test_a_stitched_stream_neither_skips_nor_repeats_where_every_node_has_rebooted_in_an_outage`, an expected failure.

**Cost.** None.
