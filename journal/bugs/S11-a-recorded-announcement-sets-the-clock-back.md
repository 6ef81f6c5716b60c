# S11: A stolen node's recording of an announcement sets the room's clock back

State: partly fixed

**How it showed.** After a blackout the thief told the others an old room time, and played an announcement of that time. The gateway set its
clock back by 329 s, and dated new frames 27 s before saved ones.

**Cause.** A node that has rebooted cannot tell a recording from a new announcement. So the honest nodes' crystals confirmed it ([D8](D8-two-crystals-confirm-room-time.md)).

**Fix.** No announcement is believed that would put the clock over 5 s before a frame in the journal or the archive. Before it first sets its clock back,
a gateway waits up to 1 s for the archive.

Still open: a recording of the room's last seconds of speech passes, and so does any recording if the gateway has neither journal nor archive.
It takes a node that has not been revoked, and a reboot of the others. Left to try: nodes and standbys believe an announcement only after its gateway has answered
their own challenge, as for an order to listen.

**Test.** `tests/gateway/test_calendar.py::test_a_recorded_announcement_does_not_set_the_rooms_clock_back`. Its cases of one second are expected to fail.

**Cost.** With the archive away, a gateway whose machine's clock is ahead leads up to 1 s later.
