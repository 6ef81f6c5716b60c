# N404: After a long outage, a resuming client was not live for 40 s

State: fixed

Found by: a tester of the core, with real processes

**How it showed.** After a gateway's outage of four minutes, a client that resumed got frames up to 39 s late, though the gateway emitted them on time after 3 s.

**Cause.** Its feed read the outage's pages from the archive, while the catch-up was filling them with frames that memory had. It showed nothing of memory meanwhile, even if the client had already gone live.

**Fix.** The reading leaves out segments that have only streams which memory holds whole. A client that has gone live stays so while its start is read. In the same case, on a busy machine, the worst frame was then 2.9 s late.

**Test.** `tests/gateway/test_resuming_after_an_outage.py`.

**Cost.** If such a stream leaves memory during the reading, the archive is read again for it.
