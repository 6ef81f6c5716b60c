# N223: With TLS, a very slow client never got its close code

State: fixed

Found by: a tester of the clients.

**How it showed.** With real processes, a client that read nothing for 80 s found its connection cut, with no 4408. Without TLS it got the code. That breaks P56.

**Cause.** The event loop gives a closed TLS connection 30 s to send what it holds.

**Fix.** It gets the 300 s that a dropped client has.

**Test.** `tests/proxy/test_slow_tls_clients.py`.

**Cost.** A TLS client that vanishes while it is being closed can hold one of its token's 32 connections for 300 s, and not 30.
