# DQ1: A meeting with many doubts kept its proxy busy

State: fixed

Found by: [the stories](../life.md), with seed 120 and two proxies, once a change of timing had given it a meeting with many erased and suspected streams.

**How it showed.** The story took over 400 s of processor time, where it had taken under 60. No promise was broken.

**Cause.** For each span that may be in doubt, the proxy asked the archive where every stream had sound, and kept one stream's answer. For each stream the same segments were unpacked twice more. All that is done again after each verdict.

**Fix.** Only the doubted streams are asked for, and an answer unpacks a segment once. The second alone brought ten stories to 336 s, and both to 186 s.
Settling still looks at every doubt after each verdict, so it takes time with the square of their number.

**Test.** `tests/life/test_life.py::test_more_stories_keep_every_promise[120-two proxies]`, which passed its limit of processor time.
