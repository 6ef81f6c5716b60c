# HS2: Sound that waits for another phone is lost if the bridge dies

State: open

Found by: a tester of the fix of [GP1](GP1-a-backlog-from-another-room.md), which caused it

**How it showed.** After an outage, phones' sound waits up to 105 s for those that have not come back. If the bridge dies meanwhile, no node gets it.

**Cause.** It is only in the bridge's memory, and a device sends a new bridge only its last 2 s again.

**The fix to try.** Store with each device's count how far its node has its sound, and let a new bridge's order take the device back to there. There was no time for it.

**Test.** `test_a_bridge_that_dies_while_a_backlog_waits_loses_nothing`, as a strict expected failure.
