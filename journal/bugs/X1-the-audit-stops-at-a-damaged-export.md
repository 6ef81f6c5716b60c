# X1: The audit gives no verdict on a run that has lost frames

State: fixed

Found by: [the independent check of the promises](../promise-checks.md#seed-850001-at-3d6d4c4), with seed 850001.

**How it showed.** `python -m audit` ends with a `CalledProcessError`, and writes no `verdict.json`, if any room's history has a `damaged` gap.
Both audits of [the check of seed 850001](../promise-checks.md) did.

**Cause.** Since [B9](B9-an-export-says-what-is-missing.md), `micmesh archive export` writes such an export and exits 1. `audit.system.export_archive` takes
any status but 0 for a failure.

**Fix.** The audit goes on if the status is 1 and the export says what it lacks. It judges each missing frame itself.

**Test.** `tests/archive/test_archivist.py::test_the_audit_goes_on_to_judge_an_archive_that_lacks_a_frame`.

**Cost.** None.
