# N63: `archive retain` destroyed sound without `--yes` if the archivist's date was early

State: fixed

Found by: a tester of the recent fixes to deletion, with real processes.

**How it showed.** From a machine that was an hour behind, a short retention was set with no warning. 20 s later all 312 frames were gone.

**Cause.** The command asked by its own date whether any sound was that old. Gateways destroy by the servers' date and the room's count.

**Fix.** It needs `--yes` if any of the three says that some sound is that old.

**Test.** `tests/archive/test_wrong_clocks.py::test_a_retention_that_would_destroy_sound_needs_a_yes_though_the_archivists_date_is_behind`, and the test after it

**Cost.** None.
