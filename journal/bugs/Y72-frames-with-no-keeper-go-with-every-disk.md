# Y72: Frames that no keeper had are lost with the gateway's disk and all the servers'

State: open

Found by: [an independent attack on the fixes](../attacks.md#frames-that-are-stored-early-and-the-archives-lease) of B13 and C7.

**How it showed.** No node heard a gateway, so it published on the archive's lease. After 2.2 s all three servers were rolled back, and 0.16 s later the gateway was wiped.
The frames since 1 s into the fault had been stored, and were now nowhere. None had been called saved, and the nodes still had their sound.
P25 excuses a frame whose every copy is destroyed only if two keepers had it, or it left in the second before a fault. So the explorer says "no catching up".

**Cause.** [C7](C7-A6-frames-wait-for-the-lease.md)'s fix. Before it those frames were withheld.

**Fix.** None is possible that keeps P10. Such a gateway can put a frame only on its own disk and the servers', and [stores it](Y50-the-lease-outlasts-the-archive.md) before it publishes. It sees the same whether or not those are about to be destroyed.
If they are, P25 wants the frame withheld. If they are not, P10 wants it sent. C7's fix stays, since without it one fault silences a room, and this takes five at once.

**Test.** `tests/gateway/test_lease.py::test_frames_that_an_unheard_gateway_has_stored_outlive_its_disk_and_all_the_servers`, an expected failure.

**Cost.** None.

## After 0.4

Waiting does close this, and only waiting: a gateway that no node hears would publish nothing. That was the rule before C7, and it was not put back.
These frames were on four disks when they left, which is more than a saved frame needs three minutes later. No wait makes a frame outlive the loss of all its disks.

## Waiting was tried

The archive was made to renew no lease, so that an unheard gateway waits. The test's faults were played with three seeds. Without the change 61, 62 and 61 frames left after the cut, and all were lost.
With it 10, 12 and 9 left, and all were lost too: they are [Q600](Q600-published-frames-never-get-their-saved.md)'s. So the section above was wrong that this closes it. It silenced the room for the rest of the fault, and was not kept.
