# HO4: A standby starts nodes beyond a split, and the leader's side refuses a mute

State: open

Found by: a tester of the fixes of orders and stores, on real processes

**How it showed.** A proxy, the leader and three nodes were split from a proxy, the standby, the archive and two nodes. An opening at the second proxy got 503 with `stands`, and started two nodes. A mute of `current` at the first got 404, and all five listened after the split. After an unmute at the second, the first still said muted and confirmed.

**Cause.** The fix of UK2 assumes that a gateway with few nodes starts nothing, and that of GS5 lets it. So those two fixes caused this.

**Fix.** None has been tried. Keep a stop whenever a gateway is silent and the archive is unread, or undo GS5's start.

**Cost.** Not known.

**Test.** None yet.
