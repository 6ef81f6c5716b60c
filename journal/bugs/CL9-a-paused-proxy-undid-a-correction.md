# CL9: A paused proxy undid a later correction

State: fixed

Found by: a tester of the clients and connectors, at 92963b18

**How it showed.** The client moved on, repeated its correction, and then took the line out. The first proxy woke, and the words came back.
That was a lead from reading, which the test shows. On real processes it did not show in 40 tries, since the client's leaving reached the first proxy and ended its request.

**Cause.** It had checked the request's key before the pause, and took its version from the clock after it.

**Fix.** A version is one more than the last, with the clock only for ties. It is fixed first, and the key is checked afterwards.

**Cost.** One more reading of the orders for each correction.

**Test.** `tests/proxy/test_crossing_transcripts.py`
