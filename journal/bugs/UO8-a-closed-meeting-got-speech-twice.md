# UO8: A closed meeting got 11 s twice, and was then withheld

State: fixed

Found by: a tester of the operator's tools

**How it showed.** The archive was down for a meeting's last 11 s. After the close, the gateway came back without its journal, and the rebooted nodes 25 s later.
A third stream repeated those 11 s under the first talker, with another's turn in it. It was in doubt, so the transcript was refused (2 of 2).

**Cause.** A stream that the archive shows as open was taken over at once, since its talker may be live. The keepers' frames and its end came only afterwards.

**Fix.** Nobody is live across a reboot of every node. A gateway whose journal lacks such a stream now lets the keepers hand over first, and takes it over only if it is still open.

**Cost.** That takeover comes 1 s after the rescue, or 25 s while an archive server is silent. Keepers that return later still cannot prevent the repeat.

**Test.** `tests/gateway/test_ends_that_keepers_have.py`. In a rerun of the tester's script there were two streams and no doubt. Across an upgrade it still showed, which is [XO8](XO8-a-closed-meeting-went-on-across-an-upgrade.md).
