# GA3: A restored venue whose store is away says that it has no meetings

State: fixed

Found by: a tester of the archive's fixes, on real processes

**How it showed.** A venue was restored while its bucket was out of reach. A search was `whole` and empty, and `archive list` exited with 0.
Reading or deleting a stored meeting got 404, "or it has expired". The meeting was back with the bucket. `store_down` was raised meanwhile.

**Cause.** Since AR5 tokens wait for `Servers.awaiting_stores`. The search, the lookup of a meeting and the archive's commands do not.

**Fix.** While a room awaits its store, an unknown meeting gets 503, no search is whole, and `archive list` and `verify` exit with 1 and say why.

**Cost.** A new venue whose store is away gives those answers too.

**Test.** `tests/stored/test_unread_stores.py::test_no_search_is_whole_before_a_restored_venue_has_read_its_store`, which restores a venue of real processes.
