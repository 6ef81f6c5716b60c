# V12: Every head and coordinator that a node had been stayed in its memory

State: fixed

Found by: [a trial of the product by its guides](../attacks.md#the-product-as-its-guides-tell), under faults.

**How it showed.** Under `micmesh host`, two nodes of five grew by about 10 MB with each meeting. After 16 minutes one held 15 heads, with their filters
and their last samples. Coordinators stayed in the same way, with the voiceprints of closed meetings, though nothing read them.

**Cause.** The link keeps each role's subscriptions under the role itself, and a role that resigned only emptied its entry. That was so before,
but a close now also ends every head and the coordinator. A coordinator was also in a cycle with its tracker, and a node's collector seldom makes a full round.

**Fix.** An empty entry is removed, and the tracker no longer holds the coordinator.

**Test.** `tests/node/test_muting.py::test_no_head_or_coordinator_stays_in_memory_after_its_meeting`

**Cost.** None. Freed memory is not overwritten.
