# LM7: Busy proxies logged fatal errors of TLS that were none

State: fixed

Found by: a meeting of half an hour at f19b7a90

**How it showed.** 93 tracebacks at level `error`.

**Cause.** uvloop schedules one more read of a TLS connection. If its request is given up first, that read writes to the closed socket, and the error is logged. A client with short timeouts and a stalling loop did it 14 times in 20 s. Pausing a whole idle venue at random did not.

**Fix.** That one report is dropped, since the socket was closed on purpose. The same client then logged none.

**Test.** `tests/test_quiet_ends.py`, which makes the report by hand.

**Cost.** None.
