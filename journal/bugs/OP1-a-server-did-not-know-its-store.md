# OP1, UP5: A server took any place for its store

State: fixed

Found by: a tester of the operator's tools (OP1) and a tester of upkeep (UP5), with real processes.

**How it showed.** `--store` was changed while the old disk was not mounted (OP1). Or a mount point was bare at the first start, and again later (UP5). `delete --all` exited with 0, and 47.8 MB of sound stayed.

**Cause.** A missing or bare folder looked like an empty store.

**Fix.** A store has an id, which a server remembers from the first time that it finds or puts anything there. A place without it is away (`archive/tiers/identity.py`). A folder is left only after the same check as a bucket.
An id from the very first start would have named UP5's bare mount point as the store. So an empty store has none, and is guarded by whether it was ever seen as a mount.

**Cost.** Each listing, write and deletion makes two more small reads. If a store is emptied on purpose, `store.place` must be removed. An earlier version's store gets its id at the first start that finds it.

**Test.** `tests/archive/test_store_identity.py::test_an_empty_folder_in_the_place_of_the_store_is_away`,
`tests/archive/test_store_identity.py::test_a_folder_that_is_away_is_left_only_on_a_persons_word`,
`tests/archive/test_store_identity.py::test_a_mount_point_that_was_bare_at_first_is_guarded_once_it_has_been_mounted`
