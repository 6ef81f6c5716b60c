# AR5: After a restore, a revoked token worked while the store was out of reach

State: fixed

Found by: the developer of [UP9](UP9-the-backup-had-no-orders.md)'s fix

**How it showed.** Every machine had a new disk, and the bucket did not answer. The proxy took an old token, though only the bucket knew of any revocation.

**Cause.** New servers answer that there are no orders before they have read their store.

**Tried.** A server with an empty disk refused to start until it had reached its bucket. A new venue then saved nothing while its bucket was away, which it must, so that was undone.

**Fix.** From the moment that a proxy finds all the servers new, it takes no old token or code until one has read its store. Saving goes on.

**Cost.** A new venue whose store is away takes only its secret, and tokens from after the proxy's start.

**Test.** `tests/stored/test_procedures.py::test_a_restored_venue_takes_no_old_token_while_its_store_is_out_of_reach`
