# H10: The proxy heard only one link of each stream

State: fixed

Found by: the review of 0b20f5c, in its part on talkers.

**How it showed.** A proxy that had been down kept two talkers for one person.

**Cause.** The gateway's report had a table by stream, and a stream may have several links.

**Fix.** It has a list of pairs.

**Test.** `tests/proxy/test_links.py`

**Cost.** The report's format changes, so gateways and the proxy are upgraded together.
