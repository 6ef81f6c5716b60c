# HS2: Sound that waits for another phone is lost if the bridge dies

State: fixed

Found by: a tester of the fix of [GP1](GP1-a-backlog-from-another-room.md), which caused it

**How it showed.** After an outage, phones' sound waited up to 105 s for those that had not come back. When the bridge died meanwhile, 35 s of speech reached no node.

**Cause.** It is only in the bridge's memory, and a device sends a new bridge only its last 2 s again.

**A partial fix.** The wait was cut to 10 s ([HS4](HS4-a-new-bridge-waited-for-phones-that-had-left.md)).

**Fix.** A device drops sound only once the bridge releases it, by raising the window's start, and it sends a new bridge all the rest. The bridge releases what the node has had and the gateway no longer needs, as its announcements say.
To release what a node has had would not do: nodes die with their bridge, and do not write late sound to their disks. Nothing is stored for this, and no message has changed.

**Cost.** A new bridge gets about 8 s again, in place of 2, so it catches up 2 s later. If the gateway was behind, it gets up to two minutes: 42 s in one run with two restarts. A device with older firmware still goes back only 2 s.
A device keeps only its latest window. So what came before a mute that it knew of, and was still unfetched, is lost with the bridge. The export then [says so](UC7-a-hosts-restart-lost-its-devices-speech.md).

**Rerun.** On a real host, two of four phones came back from an outage of 8 s, and the bridge was killed 7 s later. No more was missing than in a run with no fault. The outage's speech came 31 s late.

**Test.** `test_a_bridge_that_dies_while_a_backlog_waits_loses_nothing`, the test after it, and `test_a_new_bridge_gets_all_that_the_last_had_not_released_and_little_else`.
