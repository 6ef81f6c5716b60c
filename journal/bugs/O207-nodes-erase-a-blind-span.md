# O207: Nodes erased another meeting's unfetched speech for a tombstone that named a stream

State: fixed

Found by: a tester, by reading. A developer reproduced it on virtual time, as far as the tombstone.

**How it showed.** A meeting with a blind span was deleted while the gateway had yet to fetch some of that span from the nodes. Its tombstones named its own streams, and covered that time.

**Cause.** A microphone hears everyone, so a node erases its own sound for a tombstone of any stream, as in [N240](N240-one-stream-took-an-outage.md). In a blind span that sound may be of a meeting that the folder lacks. Nothing published or saved is lost.

**Fix.** [Orders as facts](../orders.md). A node erases its own sound only within the span of the erased take's own order.

**Test.** `tests/life/test_two_proxies.py::test_no_deletion_reaches_the_nodes_while_only_they_have_a_later_meetings_sound`.

**Cost.** Format 3.
