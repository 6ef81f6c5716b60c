# CI3: After a restore, an old token worked on the word of a gateway

State: fixed

Found by: its developer, while looking for why the test of [AR5](AR5-a-restore-without-its-store.md) had failed in CI

**How it showed.** Every machine had a new disk, the store did not answer, and the proxy reached only the gateway. It took an old token, though only the store knew of any revocation.

**Cause.** A proxy believes a gateway that has read the archive. Only the proxy's own reading showed that the servers were new, and had yet to read their store.

**Fix.** The gateway's report says whether it may lack orders for that reason.

**Cost.** In a new venue, a gateway's word counts only once a server has read its store.

**Test.** `tests/stored/test_procedures.py::test_a_restored_venue_takes_no_old_token_on_the_word_of_a_gateway_that_has_read_only_the_new_servers`
