# AC1, AC7: At a cut-off proxy, `latest` was the meeting before

State: fixed

Found by: a tester of the orders and of access, on real processes

**How it showed.** One `meeting change --retain-days` also shortened the meeting before, which was destroyed (AC1). `meeting share` gave a client a
link to the last client's meeting (AC7).

**Cause.** A proxy that could not reach its gateway skipped catching up, silently, and went by its old ledger.

**Fix.** By [the rule for taking orders](../who-may-take-an-order.md), only fresh knowledge resolves an alias. `share` prints the meeting that it has shared.

**Cost.** With no gateway, a change needs `--id`. With no archive either, so does `show`.

**Test.** `tests/life/test_told.py::test_latest_never_means_the_meeting_before`.
