# YO5: A removed room's gateway could not restart, so its nodes kept an expired meeting

State: open

Found by: a tester of the last fixes of orders, on real processes

**How it showed.** A room was removed, and its gateway restarted. It exited at each start, since the archive refused its token. 70 s after the expiry the nodes still had all 604 frames.

**Cause.** [XO6](XO6-a-removed-room-kept-an-expired-meeting.md)'s fix tells the gateway, and only that can tell the nodes.

**An attempt, which was undone.** A gateway that had a ledger on its disk logged the refusal, and started without the archive. That mended the find.
But the servers refuse a wrong token in the same words, so a mistyped one no longer gave an error, and that room saved nothing. `tests/field/test_venue.py` demands that error, and hung.
The servers could keep a login with no rights for a removed room, which would tell the two apart. There was no time for that.

**Test.** `tests/gateway/test_refused_start.py`, a strict expected failure.
