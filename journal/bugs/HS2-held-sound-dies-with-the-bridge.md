# HS2: Sound that waits for another phone is lost if the bridge dies

State: partly fixed

Found by: a tester of the fix of [GP1](GP1-a-backlog-from-another-room.md), which caused it

**How it showed.** After an outage, phones' sound waited up to 105 s for those that had not come back. When the bridge died meanwhile, 35 s of speech reached no node.

**Cause.** It is only in the bridge's memory, and a device sends a new bridge only its last 2 s again.

**A partial fix.** The wait is now at most 10 s ([HS4](HS4-a-new-bridge-waited-for-phones-that-had-left.md)). The tester's case, with a kill 26 s after the outage, lost no more than its control in one run on a real host. A bridge that dies within the wait still loses the outage's sound and what has come since.

**The fix to try.** Store with each device's count how far its node has its sound, and let a new bridge's order take the device back to there. There was no time for it.

**Test.** `test_a_bridge_that_dies_while_a_backlog_waits_loses_nothing`, as a strict expected failure.
