# O204: With over 100 erased moments, a search ended before the gateway knew them all

State: fixed

Found by: a tester, by reading. A developer reproduced it on virtual time, as far as what the gateway withholds.

**How it showed.** The gateway let its waiting clients go on while it withheld only the last 100 of 150 moments. Until its next look at the archive, it could send the others from memory, or from a page that it had read before.

**Cause.** Of what has been entombed, a gateway is told only the last 100 tombstones.

**Fix.** It is told them all before they are entombed.

**Test.** `tests/proxy/test_destroying.py::test_a_gateway_knows_every_moment_of_an_erasure_before_its_search_is_over`.

**Cost.** One request for each 100 moments.
