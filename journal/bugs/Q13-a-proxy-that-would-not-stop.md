# Q13: A proxy did not stop while an erasure waited for the archive

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** One of the seeded stories never ended: it had told the proxy to stop in the middle of a talker's erasure, with the archive full.

**Cause.** The other erasures were entombed in a `finally`, whose failure replaced the cancellation. The sweep took that for a reason to try again.

**Fix.** They are entombed after the search or its failure, and not after a cancellation.

**Test.** `tests/proxy/test_old_folders.py::test_a_proxy_stops_in_the_middle_of_an_erasure_that_the_archive_cannot_take`

**Cost.** None.
