# R91: Sound that waited for a search was called deleted, and left out of a run's copy

State: fixed

Found by: [the check of the promises](../promise-checks.md#seed-910001-at-b2e07e51). No release had it.

**How it showed.** A talker's erasure was answered 503, and its search never ran: saving was behind, and then an archive server was dead. The run's copy of the archive lacked all 2,222 earlier frames of that meeting,
and its export called them deleted and itself whole. By the proxy's ledger they were only withheld. Another room's copy lacked 316 frames that were in doubt.

**Cause.** The archive's reader withheld what awaited a search even from the archive's own token. The lab copied only what is served, and then deleted the servers.

**Fix.** That token, and the lab's copy, read all that is withheld for an order.

**Test.** `tests/proxy/test_destroying.py::test_the_archives_own_token_reads_what_waits_for_a_search`. No test covers the lab's copy.
