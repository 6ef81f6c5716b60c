# UP9: The manual's backup had no orders

State: fixed

Found by: a tester of upgrades, backups and upkeep, with real processes.

**How it showed.** A venue was restored from its keys, secrets and store. A revoked token worked again, and the meeting had no title and no retention.

**Cause.** No ledger was in the store.

**Fix.** Each mover keeps a sealed copy of every document in its store, and merges it with NATS both ways (`archive/tiers/order_copies.py`). A proxy that finds new servers asks for that merge at its first reading.
The mover holds one document at a time, since a whole ledger for each room would take about 11 kB a meeting. It counts no time.

**Cost.** A meeting is copied only [while it does not listen](FA1-a-restore-switched-the-microphones-on.md). An erased name leaves the store within 10 s, and stays in a backup. A backup knows of no later revocation, and the store must be in reach when the proxy starts.

**Test.** `tests/stored/test_procedures.py::test_a_venue_is_restored_from_its_gateways_key_and_its_store`,
`tests/archive/test_order_copies.py`
