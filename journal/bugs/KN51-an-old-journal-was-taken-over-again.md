# KN51: A gateway with an old journal took a closed meeting's streams over again

State: fixed

Found by: CI, when that gateway won an election in the test of format 3. The test was then made to pick the other.

**How it showed.** A gateway had been killed in mid-meeting. It came back after all the sound had left NATS, and led. The closed meeting gained streams, and was in doubt.

**Cause.** A gateway reads the room's summary only from NATS, so its journal's streams seemed never to have been taken over. A mover leaves the newest pages there, but servers that have kept only their stores have none.

**Fix.** If NATS has no stream, the summary is read from the store. If that is away too, the gateway starts as before.

**Cost.** One more listing at the start of a new room.

**Test.** `tests/stored/test_format_3.py`, in which the killed gateway now leads.
