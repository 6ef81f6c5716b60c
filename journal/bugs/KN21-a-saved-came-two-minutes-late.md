# KN21: A few `saved` came over two minutes late

State: open

Found by: [the independent check of the promises](../promise-checks.md), with seeds 950001 and 960101.

**How it showed.** Twelve frames got their `saved` 121 to 130 s late, as the room closed.

**What was tried.** The records are gone, and a real-time run does not repeat. P29 held in all twenty small rooms of seeds 582001 to 582004 and 583001, though most were starved. Their slowest `saved` took 89 s, under a takeover every ten seconds.

Two causes that fit have been mended since: frames that were stored early [waited for the end of a starved survey](Q605-no-close-after-a-long-run-of-faults.md), and a frame [could miss every request for want of a report](ST1-lost-reports-held-saved-up.md).
A `saved` behind a hole still waits for a minute after the last takeover, which is [X57](X57-live-frames-with-no-copy.md).

Seed 583002 then broke P29 by 2 s, in a starved room with an archive server away: 53 frames waited up to 80 s. That was not traced.

**Test.** `tests/gateway/test_saved_behind_a_hole.py::test_a_saved_behind_a_hole_comes_within_30_s_though_a_node_never_returns` is an expected failure for the one cause that is known.

## Traced

[Seeds 581003 to 581005](../promise-checks.md#seeds-581003-to-581005) broke P29 twice. Eight frames waited 68 s for an erasure's search ([ST6](ST6-an-erasure-waits-for-the-second-look.md)). Five waited 61 s behind a hole, with a node and a server dead for good.

No fix is possible for the second kind. A silent machine may be dead, or may come back with the hole's only copy, and the gateway sees the same. A `saved` that is sent in time breaks P28 in one case, and one that waits breaks P29 in the other.
