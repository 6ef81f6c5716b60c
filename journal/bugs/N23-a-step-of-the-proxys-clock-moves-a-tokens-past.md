# N23: A step of the proxy's clock let a token hear the past, or silenced it

State: fixed

Found by: a tester of the pages and the API.

**How it showed.** With real processes, the proxy's clock was set on by ten minutes, and an `audio` token got 506 frames from before its issue. When it was set back, that token got no frame, and the room's captions stopped.

**Cause.** The token's date was turned into the room's time by the two clocks' present difference.

**Fix.** A token that the proxy makes carries that difference as it was then, for each of its rooms. For any other, the later of the two readings counts: that it was dated by the room's clock, or by the proxy's.
And no token counts as younger than its first use, which the meeting's file keeps. A token from `micmesh token` is as old as its maker has signed that it is.
The first form of this fix gave every token 500 at the outputs, which `tests/outputs/test_real_clients.py` showed.

**Test.** `tests/proxy/test_stepped_clocks.py`.

**Cost.** **Format:** a token has the new claim `ahd`, about 20 bytes for each room, and a meeting's file the field `first_used`. If the room's clock is behind the proxy's,
a token from `micmesh token` lacks up to that much of the sound between its issue and its first use.
