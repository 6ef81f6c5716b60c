# KN40: Lone jumps, and frames that did not match their node

State: closed, not reproduced

Found by: a reader of the journal, at 7da82d50.

Also: WK19

**How it showed.** With no fault, about one room in a hundred had one `order_jump`, `order_degraded` or `labels_single_node`. [O101](O101-a-jump-in-a-calm-room.md) and [L11](L11-breaches-that-were-not-traced.md) have the cases. None of those runs was kept.

**Cause.** Not known. The only lone jumps that have been traced were [the checker's](KN36-jumps-behind-noise-gates.md).

**Fix.** None. None of 132 runs of fresh rooms had such a breach, at 7da82d50 or later. Rooms 5113, 7821 and 8602 were not played again, since any change of the code sends a room down another path.
[Splicing only at a measured lag](../replaced/paused-streams.md#splices-at-a-measured-lag) would not find jumps of this size. Closed does not mean mended.

**Test.** None. `micmesh day` keeps any run that has such a breach.
