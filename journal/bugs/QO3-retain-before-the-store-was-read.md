# QO3: `archive retain` destroyed saved sound without `--yes`

State: fixed

Found by: a tester of the operator's tools.

**How it showed.** The three servers were replaced, and their bucket did not answer yet. `retain --days`, with a retention that the sound had passed, exited with 0. When the bucket was back, all 284 frames were destroyed.

**Cause.** `would_expire` looked only for sound that the servers listed, and only `list` and `verify` asked whether the store had been read. The proxy expires by the ledger's extents and their ages.

**Fix.** Every action asks that first, warns, and exits with 1. A finite retention is then refused without `--yes`, and an export is not `whole`. `would_expire` also goes by the ages of the ledger's extents, since new servers read a store's orders before they have listed its sound. The proxy's export of one meeting is held against that meeting's own orders, as before.

**Cost.** `retain`, `delete` and `export` exit with 1 for a room whose servers have never read their store, though it may be empty.

**Test.** `tests/archive/test_restored_stores.py`: the two tests of a retention.
