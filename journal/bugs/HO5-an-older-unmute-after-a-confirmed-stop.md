# HO5: An older unmute switched nodes on after a confirmed stop

State: fixed

Found by: a tester of the fixes of orders and stores, on real processes

**How it showed.** An unmute stood at a cut-off proxy and standby. A later mute at the other proxy was confirmed. When the standby reached the nodes 5 s before the leader, they listened for up to 3 s, in 4 runs of 4.

**Cause.** A node obeyed any higher revision. The start was taken by the standby and the archive, and the stop by the leader and the nodes, so nobody had both. It did not need GS5's fix: a standby that took over did the same.

**Fix.** The two meet at the node. A stopped node obeys a start at once only from the leader that stopped it. To any other gateway it sends a challenge that carries the stop, and obeys only the answer.
The gateway merges that stop first, and a new one voids the proxy's word for the start until the proxy has had it too. Announcements now carry the youngest stop as well as the first.

**Cost.** `ListeningRequest` has one more field. The first start by another gateway takes one more round trip.
By reading, two cases remain. A stop is forgotten by the nodes if a new leader that lacks it repeats an earlier one before it gets the start.
And a mute of one meeting does not hold back the opening of another that a leader beyond the split has already obeyed, until their proxies meet.

**Test.** `tests/gateway/test_overruled_starts.py`
