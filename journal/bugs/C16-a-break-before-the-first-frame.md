# C16: A client that reconnected before its first frame missed speech

State: fixed

Found by: the review of 0b20f5c, in its part on order.

**How it showed.** A client lost its connection in a quiet room, and never got what was said meanwhile.

**Cause.** It had no frame to name, so it came back as a fresh client.

**Fix.** A fresh client asks with `since=now`, is told the room's time in a `joined` event, and resumes from that.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_that_loses_its_connection_in_a_quiet_room_misses_nothing_and_gets_nothing_older`

**Cost.** One new event. Clients of your own must ask for it.
