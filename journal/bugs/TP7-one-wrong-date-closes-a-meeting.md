# TP7: One proxy's wrong date closed an open meeting

State: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** A second proxy's date was a day ahead. When the gateway restarted, that proxy closed a meeting that was 10 s old, and no access log had the close.

**Cause.** Dates may close a meeting whose hours have passed, if they all agree. With no answer from the gateway, only the proxy's own was asked.

**Fix.** The servers' date and the clock of the last gateway that answered must agree too. The close is logged.
A proxy that has heard no gateway since it started, and whose servers share a machine, still has only its own date.

**Test.** `tests/life/test_told_again.py::test_one_proxys_wrong_date_closes_no_meeting_while_it_cannot_hear_the_gateway`.
