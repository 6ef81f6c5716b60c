# O207: Nodes erased another meeting's unfetched speech for a tombstone that named a stream

State: partly fixed

Found by: a tester, by reading. A developer reproduced it on virtual time, as far as the tombstone.

**How it showed.** A meeting with a blind span was deleted while the gateway had yet to fetch some of that span from the nodes. Its tombstones named its own streams, and covered that time.

**Cause.** A microphone hears everyone, so a node erases its own sound for a tombstone of any stream, as in [N240](N240-one-stream-took-an-outage.md). In a blind span that sound may be of a meeting that the folder lacks. Nothing published or saved is lost.

**Fix.** Such a deletion waits, with the answer 503, while the gateway says that it is fetching that span.
For a gateway that is away, a real attempt failed. Waiting for it too left the deleted meeting's own sound in the archive for as long as it stayed away, and `test_a_deletion_at_a_replaced_proxy_takes_only_its_own_meeting` failed.

**Test.** `tests/proxy/test_replaced_proxies.py::test_no_tombstone_reaches_the_nodes_while_only_they_have_sound_of_a_blind_span`, whose case `is away` is expected to fail.

**Cost.** The meeting's sound is withheld at once, but leaves the archive only after the fetch.
