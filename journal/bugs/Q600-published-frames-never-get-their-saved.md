# Q600: Some published frames never get their `saved` after three faults at once

State: open

Also: WK15

Found by: `micmesh explore --lasting --seed 772014`, at b0bde145 and cc0e9a8e.

**How it showed.** The archive was paused, the gateway was cut off one way, and two seconds later it lost its disk. 21 frames that a client had got never had their `saved`.

**Cause.** They left in the 0.64 s from the cut, which the lease allows. No node heard them and the archive took nothing, so the journal had their only copy. That is the case which [X57](X57-live-frames-with-no-copy.md) shows that no system can close.
Their sound is not lost: the successor begins five frames before them. The explorer excuses no frame from after a cut, and stays so.

**What was tried.** While the archive has been silent for 0.7 s, each frame waited until one keeper had it (the commit "Try holding each frame for a keeper while the archive is silent"). The seed then breaks no promise.
But a frame that may wait for any time must be degraded. In a stubbed room of three talkers with only the archive away, 375 of 375 frames were degraded instead of none, and the median delay rose from 138 to 201 ms.
So every outage of the archive would lose all its gain, to keep 0.7 s of digests after two more faults. It would still fail if the cut came within the 0.7 s. It was taken out again.

**Test.** `tests/gateway/test_saving.py::test_an_unheard_gateway_that_loses_its_disk_while_the_archive_is_paused_takes_nothing_along` requires the sound. The frames themselves are its expected failure.

## After 0.4

A second attempt made every frame wait for a keeper, but only until its deadline. The expected failure stays with it, since no answer can come, and [pauses then sent filtered frames late](../second-copy.md).

No wait closes this. A frame's content is fixed once any keeper may have heard it. The first frame after a one-way cut is filtered, and the gateway cannot know whether it was heard.
It can then only leave with no copy (P24), leave late and not degraded (P9), or be withheld (P10). The last two are the brief's.

A third attempt let every frame wait without limit. In four rooms under these faults no frame was then gone, against 117, but 96 of 276 were late, and 14 of those were not degraded. [X57](X57-live-frames-with-no-copy.md#waiting-without-limit) has the figures, and why no wait is a fix.
