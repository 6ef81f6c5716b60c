# OP2, KN12: No deletion was ordered for sound that could not be read

State: fixed

Found by: a tester of the operator's tools, with real processes (OP2), and a reader of the journal (KN12).

**How it showed.** With the store away, `archive delete` exited with 2, and nothing was hidden, then or later. It also refused a span whose objects were lost, so a restore brought that back.

**Cause.** It counted the frames before it gave the order, and a failed count ended it.

**Fix.** With `--yes` it gives the order all the same, says so, and does not exit with 0.

**A forgotten store.** Only a server's own disk said where its store was. If it was wiped and started without `--store`, no deletion reached a store that only it had used.
Now every server has the ids of all the stores that lie outside a server's folder. While one has no server, no sweep ends, `verify` names it, and `store_down` is raised. Ids are compared, and not places, since a bare mount point has the right place.

**Cost.** If such a store is lost with its server, a person must say so, with `scrub --give-up-stores`.

**Test.** `tests/archive/test_deleting_blind.py::test_a_deletion_holds_for_sound_that_is_away_or_lost_when_it_is_given`,
`tests/archive/test_forgotten_stores.py::test_no_deletion_ends_while_a_wiped_server_has_forgotten_its_store`
