# R31: A stitched stream skips or repeats up to 32 ms where every node has rebooted in an outage

State: open

**How it showed.** The gateway was off, and every node rebooted. At the takeover `Client.frames` repeated 27 ms. On virtual time, six rooms of six skip or repeat 15 to 25 ms there.
P54 promises no gap and no repeat, and P44 no gap. Their check allows 32 ms, so it passes, but the promises' words are broken. Each frame's `captured_at` is true.

**Cause.** Room time began anew, so the new stream's frames lie between the old one's. `rebased` takes the nearest slot, and readers join whole frames by `from_seq`.

**Fix.** None has been built. Rounding down would make every seam a repeat, but one of up to 64 ms, which the check forbids.
Left to try: readers could cut the first new frame to fit, or nodes could cut old sound at the old stream's own moments. Either changes what a frame is, in a client or on the radio.

**Test.** `tests/gateway/test_owed_sound.py::test_a_stitched_stream_neither_skips_nor_repeats_where_every_node_has_rebooted_in_an_outage`, an expected failure.

**Cost.** None.
