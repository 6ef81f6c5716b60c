# YO5: A removed room's gateway could not restart, so its nodes kept an expired meeting

State: fixed

Found by: a tester of the last fixes of orders, on real processes

**How it showed.** A room was removed, and its gateway restarted. It exited at each start, since the archive refused its token. 70 s after the expiry the nodes still had all 604 frames.

**Cause.** [XO6](XO6-a-removed-room-kept-an-expired-meeting.md)'s fix tells the gateway, and only that can tell the nodes.

**Fix.** A gateway that has a ledger on its disk logs the refusal, and starts without the archive.

**Cost.** Such a gateway no longer exits on a wrong archive token. It runs as in an outage of the archive.

**Test.** `tests/gateway/test_refused_start.py`
