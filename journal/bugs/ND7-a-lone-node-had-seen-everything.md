# ND7: A node that was alone said that it had seen no speech

State: fixed

Found by: a tester of the nodes.

**How it showed.** In a room of wireless microphones, the Wi-Fi failed before anybody had a stream. In 5 of 10 meetings, 14 to 22 s of the outage's 26 were in no stream, and the export was `whole`.

**Cause.** Each node elected itself. Its new tracker knew one microphone, so one was not too few, and its log marked every slot as seen. If that node coordinated after the outage, the gateway believed that log.

**Fix.** The log keeps which nodes were in reach at each slot. Each of the gateway's requests names the meeting's microphones, and what was looked at without [a quorum](../absent-microphones.md) of them is told as unseen. It then gets a second look.

**Test.** `tests/gateway/test_absent_microphones.py`, the case `ND7`.

**Cost.** Two bitmaps in `HearingsRequest`, of 8 bytes each in a room of 60. A coordinator of 0.5.0 passes over them, and so still has this bug.
