# OP2, KN12: No deletion was ordered for sound that could not be read

State: partly fixed

Found by: a tester of the operator's tools, with real processes (OP2), and a reader of the journal (KN12).

**How it showed.** With the store away, `archive delete` exited with 2, and nothing was hidden, then or later. It also refused a span whose objects were lost, so a restore brought that back.

**Cause.** It counted the frames before it gave the order, and a failed count ended it.

**Fix.** With `--yes` it gives the order all the same, says so, and does not exit with 0.

**What remains.** Only a server's own disk says where its store is. If it is wiped and started without `--store`, no deletion reaches a store that only it used.

**Cost.** None.

**Test.** `tests/archive/test_deleting_blind.py::test_a_deletion_holds_for_sound_that_is_away_or_lost_when_it_is_given`,
`tests/archive/test_unsure_readings.py::test_no_deletion_ends_while_a_wiped_server_has_forgotten_its_store`
