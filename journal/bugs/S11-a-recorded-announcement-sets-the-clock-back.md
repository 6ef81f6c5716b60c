# S11: A stolen node's recording of an announcement set the room's clock back

State: fixed

Found by: [an attack on the fixes](../attacks.md#access-floods-and-outputs) of access, floods and outputs.

**How it showed.** After a blackout the thief told the others an old room time, and played an announcement of that time. The gateway set its
clock back by 329 s, and dated new frames 27 s before saved ones.

**Cause.** A node that had rebooted could not tell a recording from a new announcement. So the honest nodes' crystals confirmed it ([D8](D8-two-crystals-confirm-room-time.md)).

**Fix.** A node or a standby counts on from an announcement only if it agrees within 0.5 s with the leader's answer to its own challenge (`protocol/dating.py`). That answer is dated
by when the question left, so holding it up gains nothing. Nor is any time believed that is over 5 s before a frame in the journal or the archive.

**Test.** `tests/gateway/test_calendar.py::test_a_recorded_announcement_does_not_set_the_rooms_clock_back`, and its neighbour for a standby.

**Cost.** Two new messages, once for each boot of a node and each 0.5 s of drift. A new node tells an older gateway no time. With the archive away, a gateway whose machine's clock is ahead leads up to 1 s later.
