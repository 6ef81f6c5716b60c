# R31: A stitched stream skips or repeats up to 32 ms where every node has rebooted in an outage

State: fixed

Found by: [an attack on the fixes](../attacks.md#mutes-and-closes) of mutes and closes.

**How it showed.** The gateway was off, and every node rebooted. At the takeover `Client.frames` repeated 27 ms. On virtual time, six rooms of six skip or repeat 15 to 25 ms there.
P54 promises no gap and no repeat, and P44 no gap. Their check allows 32 ms, so it passes, but the promises' words are broken. Each frame's `captured_at` is true.

**Cause.** Room time began anew, so the new stream's frames lie between the old one's. `rebased` took the nearest slot, and readers join whole frames by `from_seq`.

**Fix.** A stitcher was built that cuts a successor's frames on its predecessor's grid. In six rooms of six that closed the seam within the talker's id, and opened one of 15 to 47 ms, always a skip,
at the plain link that follows a second later. So it lost more sound than it mended, and was not kept. Two grids that differ must meet somewhere, unless a frame may have another length, on which every reader counts.
Rounding down would make every seam a repeat, but one of up to 64 ms, which the check forbids.
Now a stream that goes on from before the time base keeps its predecessor's grid. Its frontier, its requests and their answers say by how many samples its frames lie after those of their slots, and nodes cut them there.
So the two grids meet in the power cut, where no node has sound. A gateway that came back long after the nodes still left a seam: [O313](O313-a-gateway-that-is-back-long-after-the-nodes.md).

**Test.** `tests/gateway/test_owed_sound.py::test_a_stitched_stream_neither_skips_nor_repeats_where_every_node_has_rebooted_in_an_outage`, and the test after it. Both are on virtual time; the first case was not played again with real processes.

**Cost.** A slot of such a stream takes four more bytes in a request and an answer, and its frontier two. Other streams' messages are as they were. Talkers whose grids differ share no fetched frame.
