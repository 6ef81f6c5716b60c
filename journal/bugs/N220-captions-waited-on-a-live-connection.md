# N220: Captions stopped until the archive was back, and said that all was well

State: fixed

Found by: a tester of the clients, with real processes.

**How it showed.** The archive was off, and the recogniser was 3 s behind when the gateway restarted. No phone got a line for the next minute.

**Cause.** [L10](L10-a-frozen-recogniser.md)'s limit on a break counted only while there was no connection. The new gateway took the connection, and waited for the archive.

**Fix.** After 30 s with no event, the proxy's recogniser goes on from the present.

**Test.** `tests/proxy/test_recogniser_faults.py::test_captions_go_on_though_the_gateway_waits_for_the_archive`.

**Cost.** The words of those 30 s get no live captions; transcripts have them. In a muted or empty room the recogniser connects anew every 30 s.
