# N201: An erasure that had to wait reached the gateway up to a second after its answer

State: fixed

Found by: a tester of the core, with real processes.

**How it showed.** A talker was erased as a gateway caught up, and the answer was 503. Connected clients were then sent up to 14.6 s of that talker's past speech.

**Cause.** The proxy told the gateway only after the archive had taken the order. If that had to wait, the gateway heard at the next tick.

**Fix.** The gateway is told first.

**Test.** `tests/proxy/test_old_folders.py::test_an_erasure_that_must_wait_for_the_archive_reaches_the_gateway_before_its_answer`.

**Cost.** One more round of requests to the gateway for each order. If it is silent, the answer comes later by their timeout.
