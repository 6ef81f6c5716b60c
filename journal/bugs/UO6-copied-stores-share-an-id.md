# UO6: Stores that were restored from one backup passed for one store

State: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** Three servers' stores were restored from one backup. One server then lost its folder, and started without `--store`. A deletion exited with 0, and that store kept all its sound.

**Cause.** A store counted as used if any server's store had its id, and the copies had the same.

**Fix.** Each server adds an id of its own to its store. A shared store has them all, and a copy lacks the others'.

**Cost.** A listing every 10 s. A backup from before a server was replaced twice can lack an id, and then needs `scrub --give-up-stores`.

**Test.** `tests/archive/test_forgotten_stores.py::test_a_store_is_missed_though_the_others_were_restored_from_the_same_backup`
