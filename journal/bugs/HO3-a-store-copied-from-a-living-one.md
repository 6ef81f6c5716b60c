# HO3: A store that is copied from a living server's hides that one's loss

State: fixed

Found by: a tester of the fixes of orders and stores, on real processes

**How it showed.** Server 1 got a copy of server 0's store. Server 0 later lost its folder, and started without `--store`. A deletion exited with 0, and its store kept 480 frames. The reverse is HO2: a store that is restored from its own older backup is called forgotten, and needs `scrub --give-up-stores`.

**Cause.** A copy has the ids that UO6's fix added, and an older backup lacks them.

**Fix.** A server that learns of an id which its own store lacks registers its store as "the one with my id and without that one". A copy gets its new server's id, and so never answers to that.
Replacing each server's id from time to time was not built, since every backup would then lack the newest.

**What it cannot see.** If the original's server never runs again after the copy is first used, the copy is that store restored, and the original is one more backup. For the same reason HO2 stays:
a store that is restored from a backup with fewer ids cannot be told from a copy whose original still exists, so a person is asked. The message and the manual now name that case.

**Cost.** A room's rules have one more entry for each id of each other store.

**Test.** `tests/archive/test_forgotten_stores.py::test_a_store_is_missed_though_another_server_was_given_a_copy_of_it`
