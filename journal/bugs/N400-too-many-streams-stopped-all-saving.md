# N400: With 256 unsaved streams a gateway never saved again

State: fixed

Found by: a tester of the core, with real processes

**How it showed.** After an outage of the archive in which four talkers were muted 64 times, nothing was saved until the gateway was restarted. 9,816 live frames were not archived.

**Cause.** Each stream's share of a request was 256 frames over the number of streams, rounded down.

**Fix.** A share is at least one frame, and if there are too many streams the oldest go first.

**Test.** `tests/gateway/test_catching_up.py::test_a_backlog_is_stored_in_order_however_many_its_streams_and_narrow_the_link`.

**Cost.** While a request cannot hold a frame of every stream, the newest streams wait for the oldest.
