# CL5: Phones that use POST lose most speech on slow Wi-Fi

State: fixed

Found by: a tester of the clients and connectors

**How it showed.** With a round trip of 0.3 s, 21 and 22 of 36 seconds of speech were in no stream.

**Cause.** The page had one request of 16 kB under way, which is 165 ms of sound, and skipped what it could not send.

**Fix.** A device's request may have 256 kB, and what is not yet sent is kept ([ED3](ED3-phones-lose-an-outage.md)).

**Cost.** The page posts every 10 ms in place of 20, since sound now follows an answer.

**Test.** `tests/phones/test_posting.py`

**Rerun.** One second of 36 was missing, at 6 s and so before the fault. The find's control also lacked one. No phone left step.
