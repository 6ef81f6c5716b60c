# N448: An interrupted `micmesh meeting export` left a stub under its final name

State: fixed

Found by: a tester of an operator's ordinary steps.

**How it showed.** SIGTERM or SIGHUP left an empty `board.zip`, and the same command then refused to overwrite it.

**Cause.** The command opened that file before the proxy had begun the export, and removed it only on an exception.

**Fix.** It downloads into a hidden draft beside it, and renames that once it is synced, as `micmesh archive export` does. A killed command leaves only the draft, `.export-*`.

**Test.** `tests/test_power_cuts.py::test_a_download_that_is_ended_at_any_moment_leaves_nothing_under_the_exports_name`.

**Cost.** None.
