# AC9, KN1: A proxy that was cut off or paused obeyed a revoked token

State: fixed

Found by: a tester of the orders and of access, on real processes

**How it showed.** Its holder was told "your token has been revoked", and the meeting was destroyed when the cut ended (AC9). A thawed proxy served a
link that had been revoked 10 s before (KN1, part of WK5).

**Cause.** A proxy checked its list of revocations against the others' only once, at its start.

**Fix.** Another holder's word lasts 3 s. An order's token is checked again after the reading that the order needs.

**Cost.** A proxy that reaches nobody serves tokens only for stops, metrics and the bare list of rooms. For up to 3 s after a cut it still serves
reads.

**Test.** `tests/life/test_told.py::test_a_revoked_token_does_nothing_at_a_proxy_that_has_missed_that`.
