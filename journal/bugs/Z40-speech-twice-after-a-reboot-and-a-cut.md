# Z40: Speech comes twice if the gateway is cut off just after every node has rebooted

State: fixed

Found by: [a reading of what the fixes left](../attacks.md#what-the-fixes-left).

**How it showed.** In a stubbed room every node was off for 1 s, and a second later the gateway was cut off for 9 s. Each talker's old stream ran on as a fallback beside
their new one, so 14 to 18 s of their speech were in both. Nothing was lost, and the streams were linked in the end. 0b20f5c does the same.

**Cause.** The new coordinator knew nothing of the old streams, and gave the talker a new plan id. Once the gateway was back it told the coordinator of them, which ended them 3 s later.
By then the gateway had filled them from the nodes. The stitcher drops repeats only within one plan id.

**Fix.** If the first plan that a gateway hears after an absence knows none of its streams, and has streams that were born meanwhile, the old ones end where those begin.
If the room has found nobody they go on, so nothing is lost. If the plans still name one 5 s later, as after a split, the sound since is owed.

Where talkers were found up to 3 s apart, it is not yet known who is who. The old streams end where the first new one begins, and the sound until the last is owed to each.
It is fetched once a link shows where that talker's new stream begins, and only that far. With no link in 10 s all of it is fetched: to a reader those are then two talkers, and a repeat is better than a loss.
To match old and new by their reference was tried first, and lost 2.3 s in a room whose talker had moved.

**Test.** `tests/node/test_links.py::test_no_speech_comes_twice_if_the_gateway_is_cut_off_just_after_every_node_has_rebooted`, and the one after it.

**Cost.** A talker who is found later gets one more short stream, up to 10 s late. A wrong link can keep up to 3 s out of a talker's streams.
