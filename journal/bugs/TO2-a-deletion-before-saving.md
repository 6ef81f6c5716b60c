# TO2: `archive delete` exited with 0, and sound of its span was then saved

State: fixed

Found by: a tester of the operator's tools, with real processes.

**How it showed.** With the gateway dead, a deletion exited with 0. Once it was back, 142 frames of that span were exported.

**Cause.** Only an unended stream in the archive counted as a sign that more may come, and never for `--all`.

**Fix.** It also asks the ledger whether a meeting that is not all saved reaches beyond the newest frame, and into the span. Then it says so, and exits with 1.

**Cost.** In an open meeting, a deletion that ends in a silence exits with 1.

**Test.** `tests/archive/test_deleting_blind.py::test_a_deletion_is_not_called_whole_while_a_meeting_may_yet_save_sound_in_its_span`
