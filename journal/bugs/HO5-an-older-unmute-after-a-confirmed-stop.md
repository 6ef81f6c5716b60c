# HO5: An older unmute switches nodes on after a confirmed stop

State: open

Found by: a tester of the fixes of orders and stores, on real processes

**How it showed.** An unmute stood at a cut-off proxy and standby. A later mute at the other proxy was confirmed. When the standby reached the nodes 5 s before the leader, they listened for up to 3 s, in 4 runs of 4. Whether a client got that sound was not checked.

**Cause.** By reading, a node obeys any higher revision, and a stop does not outrank a start that it never saw.

**Fix.** None has been tried. A standby could hear the nodes' orders before it gives its own.

**Cost.** Not known.

**Test.** None yet.
