# AC10: A token for `operate` could destroy a meeting

State: fixed

Found by: a tester of the orders and of access, on real processes

**How it showed.** It cut an open meeting's ten years to a fraction of a second, and closed it.

**Cause.** Only a closed meeting's retention was guarded.

**Fix.** Only `archive` may shorten a retention.

**Test.** `tests/life/test_told.py::test_only_an_archivist_shortens_a_retention`.
