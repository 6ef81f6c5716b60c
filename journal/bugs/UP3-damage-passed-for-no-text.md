# UP3, TR3: A damaged or lost transcript passed for none

State: fixed

Found by: a tester of upkeep (UP3) and a tester of transcripts (TR3), with real processes.

**How it showed.** A text object was damaged or removed, in a shared store or on each server in turn. `verify` and `scrub` exited with 0. The transcript was then made again without its corrections, and called whole.

**Cause.** A damaged object was read as an empty one, no scrub opened texts, and nothing recorded which ones a store should have.

**Fix.** [The catalogue](../catalogued-texts.md) has a stub of each correction, so a lost, damaged or old object is missed. It raises `archive_damaged`, `verify` names it, and it is mended from another server. If none has a correction, that hour's transcripts are refused.

**Cost.** They are refused until the object is restored, the meeting is deleted, or a person runs `scrub --give-up-corrections`. That holds for every meeting of the hour.

**Test.** `tests/archive/test_kept_corrections.py::test_a_harmed_copy_is_found_and_mended_on_each_server_in_turn`,
`tests/archive/test_kept_corrections.py::test_a_correction_that_a_shared_store_has_lost_is_missed_though_more_lines_come`
