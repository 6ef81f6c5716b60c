# ST1: Lost reports kept a frame from one request to the archive after another

State: fixed

Found by: a seeded test that turned with a change of timing.

**How it showed.** With 10% loss, a `saved` came 1.26 and 1.43 s after its frame, in two rooms of eight.

**Cause.** A frame is stored only if two of its keepers have just reported. That was looked at only every 0.3 s, so a frame on two keepers could miss three turns in a row.

**Fix.** A frame that is over 0.7 s old, and has missed a request for that reason, is stored as soon as the report comes. The worst of those eight rooms is now 1.16 s.

**Cost.** A few more requests on a lossy radio.

**Test.** `tests/gateway/test_outages.py::test_frames_that_the_keepers_miss_while_the_gateway_catches_up_are_sent_again_within_a_second`.
