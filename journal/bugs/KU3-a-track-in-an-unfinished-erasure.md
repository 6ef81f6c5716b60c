# KU3: 18 frames of a room track were not shown to be withheld

State: open

Found by: the check of the promises

**How it showed.** In two rooms an erasure never ended. By the proxy's orders, 279 of 297 reported frames of the room track were withheld. The other 18 are withheld if they are of the gateway that had just begun to lead, which nobody confirmed. No client was seen to get them.

**Cause.** Not traced. It may have been [RC3](RC3-the-room-track-outlived-a-deleted-stream.md), which is fixed, or no fault at all.

**Left to try.** Play an erasure that waits across a takeover, and read the track of both takes.

**Test.** None. Nothing is known that brings it about every time.
