# YO5: A removed room's gateway could not restart, so its nodes kept an expired meeting

State: fixed

Found by: a tester of the last fixes of orders, on real processes

**How it showed.** A room was removed, and its gateway restarted. It exited at each start, since the archive refused its token. 70 s after the expiry the nodes still had all 604 frames.

**Cause.** [XO6](XO6-a-removed-room-kept-an-expired-meeting.md)'s fix tells the gateway, and only that can tell the nodes.

**An attempt, which was undone.** A gateway that had a ledger on its disk logged the refusal, and started without the archive. That mended the find.
But the servers refuse a wrong token in the same words, so a mistyped one no longer gave an error, and that room saved nothing. `tests/field/test_venue.py` demands that error, and hung.

**Fix.** The servers keep a removed room's login, in an account that imports nothing. Its gateway starts, saves nothing, and its alarm says that the servers take no gateway of that room. A wrong token is still refused.

**Cost.** A room that was removed before it had stored anything has no login, and its gateway is refused as before.

**Test.** `tests/gateway/test_refused_start.py`, on real servers.
