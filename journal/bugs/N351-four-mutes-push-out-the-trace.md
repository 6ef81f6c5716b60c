# N351: Four mutes pushed out the trace of another proxy's meeting

State: fixed

Found by: a tester of N340's fix, with real processes.

**How it showed.** As in [N340](N340-N341-two-more-ways-to-lose-that-trace.md), but the first proxy muted four times before the restarted gateway heard a node. The replacement's whole meeting was erased, with no doubt and no alarm, in 2 runs of 2.

**Cause.** A gateway kept the four highest revisions that it had met, and the replacement's was lower. Behind this and every such bug since N163, the proxy took the lack of a trace for proof that there had been no other proxy.

**Fix.** The proxy now needs proof. After a silence of over 10 s, the leader must have led all along, or every gateway of the room must answer and still have on its disk the order that it last reported (`proxy/witnesses.py`).
Otherwise the silence is a blind span: tombstones there name their streams, and an earlier gateway's other streams are in doubt, however late keepers hand them over.
A list of revisions that is full counts as having lost one. Sound in the archive is no sign of the gateway once another has taken over. The proxy also heeds a standby's list, and a node hands over its order three times.
A room that is split between two proxies is [O205](O205-two-proxies-in-a-split-room.md).

**Test.** `tests/proxy/test_replaced_proxies.py::test_a_gateway_shows_another_proxys_close_after_many_later_stops`, and those after it.

**Cost.** If a gateway is cut off from the proxy and is then replaced or loses its disk, a person must settle the erasure of the streams that began meanwhile.
If one restarts out of the proxy's reach, the erasure of what is newer than its last answer waits until it is back.
**Protocol and format:** a gateway has the file `revisions`, which grows by 44 bytes with each order. Its report has `recalled`, and `overheard` and the archive's `obeyed` hold 32.
