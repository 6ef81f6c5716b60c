# HO5: An older unmute switched nodes on after a confirmed stop

State: fixed

Found by: a tester of the fixes of orders and stores, on real processes

**How it showed.** An unmute stood at a cut-off proxy and standby. A later mute at the other proxy was confirmed. When the standby reached the nodes 5 s before the leader, they listened for up to 3 s, in 4 runs of 4.

**Cause.** A node obeyed any higher revision. The start was taken by the standby and the archive, and the stop by the leader and the nodes, so nobody had both. It did not need GS5's fix: a standby that took over did the same.

**The first fix** was for unmutes. A stopped node obeyed a start at once only from the leader that stopped it. Any other gateway had to answer a challenge that carried the stop, and a new stop voided the proxy's word for the start.

**The attempt for openings failed.** The same rule held an older opening back. But a node's stop has no age, since a node could overstate one, so it also muted a later opening and lost its speech, in 4 of 4 real runs ([YO2](YO2-an-earlier-stop-muted-a-later-meeting.md)).
That was undone. An opening that stood beyond a split could then switch nodes on after a later mute of the meeting before, until that mute's proxy or gateway was back.

**It also showed if every node restarted** (YO6, found by a tester on real processes, 2 of 2). The stopping side's proxy and gateway died, and all five nodes listened again after a confirmed close; a client got that sound. With one node restarted, none started.
A node kept its last stop only in memory. It also forgot that if a new leader which lacked it repeated an earlier one.

**Fix.** A person's stop holds for the whole room until a start has lifted it, and each node keeps it on its disk until then. A node confirms only after the sync. If a node refuses a start, and nothing shows its stop to be the older, the gateway mutes the room, and the meeting says `muted_because: crossed`.
A start also needs a leader that hears most nodes, or every gateway. That replaces the first fix. [The decision](../stops.md) has the options.

**Cost.** One sync at each node for each stop. A start that was in fact the later can be muted. With one of two gateways silent and most nodes gone, nothing can be opened for up to ten minutes.

**Test.** `tests/gateway/test_overruled_starts.py`
