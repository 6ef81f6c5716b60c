# KN22: A narrow link never gave a large answer

State: fixed

Found by: a reader of the journal

**How it showed.** Through a link of 80 kB/s, a real server's answer of 1 MB failed at each try.

**Cause.** A request ended after 6 s, however busy the link was. NATS also hangs up on a client whose write takes over 10 s.

**Fix.** A request that has waited 3 s sends a ping, which queues behind the same bytes. It ends only when the link is idle, or 1.5 s after the pong. The server waits ten minutes.
KN22 also names a stall of 30 minutes that drained slowly, with the keepers' logs full. That looks like TC3, which is fixed; the stall was not played again.

**Cost.** None.

**Test.** `tests/archive/test_large_answers.py`
