# XK3: A revoked node kept every later meeting unsaved

State: fixed

Found by: a tester of the core, with real processes.

**How it showed.** A node died and was revoked. In the next meeting the other nodes rebooted. Neither that meeting nor a later one with no fault was called saved, and an erasure in the later one still waited after 50 s (2 of 2).

**Cause.** Sound that nobody who answers has recorded is owed until every known node has denied it, and a gateway never forgot a node. One owed hole then held back the room's single mark of what is saved.

**Fix.** A leader forgets each node that has left the roster. In the same case both meetings were called saved, and the erasure was answered in 3.6 s.
A member that is dead and not revoked held back later meetings in the same way. [ST6](ST6-an-erasure-waits-for-the-second-look.md) has that fix.

**Test.** `tests/gateway/test_revoked_nodes.py` revokes the node before the hole, and after it.

**Cost.** A revoked node no longer counts towards the majority in a split, where it did for ten minutes. What only it had recorded is `lost`.
