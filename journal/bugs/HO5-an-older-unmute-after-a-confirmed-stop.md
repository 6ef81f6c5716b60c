# HO5: An older unmute switched nodes on after a confirmed stop

State: partly fixed

Found by: a tester of the fixes of orders and stores, on real processes

**How it showed.** An unmute stood at a cut-off proxy and standby. A later mute at the other proxy was confirmed. When the standby reached the nodes 5 s before the leader, they listened for up to 3 s, in 4 runs of 4.

**Cause.** A node obeyed any higher revision. The start was taken by the standby and the archive, and the stop by the leader and the nodes, so nobody had both. It did not need GS5's fix: a standby that took over did the same.

**Fix.** Unmutes are fixed. The two meet at the node. A stopped node obeys a start at once only from the leader that stopped it. To any other gateway it sends a challenge that carries the stop, and obeys only the answer.
The gateway merges that stop first, and a new one voids the proxy's word for the start until the proxy has had it too. Announcements now carry the youngest stop as well as the first.

**The attempt for openings failed.** The same rule held an older opening back. But a node's stop has no age, since a node could overstate one, so it also muted a later opening and lost its speech, in 4 of 4 real runs ([YO2](YO2-an-earlier-stop-muted-a-later-meeting.md)).
That was undone. An opening that stood beyond a split can switch nodes on after a later mute of the meeting before, until that mute's proxy or gateway is back.

**It also shows if every node restarts** (YO6, found by a tester on real processes, 2 of 2). The stopping side's proxy and gateway died, and all five nodes listened again after a confirmed close; a client got that sound. With one node restarted, none started.
A node keeps its last stop only in memory. It could keep that on its disk; there was no time to try.

**Cost.** `ListeningRequest` has one more field. The first start by another gateway takes one more round trip.
By reading, a repeated mute that only the nodes have also ends a later unmute from beyond the split. The meeting then shows as muted until somebody unmutes it, or the mute's age turns up.
And the nodes forget a stop if a new leader that lacks it repeats an earlier one before it gets the start.

**Test.** `tests/gateway/test_overruled_starts.py`, where the opening and the restart are expected failures
