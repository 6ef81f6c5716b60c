# S12: A slip in `--hosts` gave a traceback, or a wait without end

State: fixed

Found by: [an attack on the fixes](../attacks.md#access-floods-and-outputs) of access, floods and outputs.

**How it showed.** `a..b` ended in a traceback. With a space after a comma, or an empty name, the host waited for machines that cannot exist.
The lab's service likewise answered deeply nested JSON with a traceback and status 500.

**Cause.** Neither input was checked.

**Fix.** Both are refused, with the reason.

**Test.** `tests/field/test_guide.py::test_hosts_that_are_no_names_are_refused_and_not_remembered`, `tests/lab/test_real_run.py::test_nothing_outlives_the_launcher_not_even_a_node_that_the_page_paused`

**Cost.** None.
