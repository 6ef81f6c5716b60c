# V51: A room could pass its limits with no alarm

State: fixed

Found by: [a trial of the system's limits](../attacks.md#an-hours-running-and-the-limits).

**How it showed.** With stubbed sound: of 34 talkers, 14 had no stream. And 250 nodes filled the channel with sketches until those were stopped, so that nobody new could be found. Both statuses were clean.

**Cause.** No alarm looked at either.

**Fix.** `talkers_many` says that a room has its 20 streams, or has no node left for a talker. `channel_crowded` says that the sketches have been off for 5 s.

**Test.** `tests/trust/test_status.py::test_a_room_with_more_talkers_than_it_can_serve_says_so`, and the one after it.

**Cost.** Two more kinds of alarm.
