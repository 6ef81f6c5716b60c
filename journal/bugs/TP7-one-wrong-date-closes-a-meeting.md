# TP7: One proxy's wrong date closed an open meeting

State: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** A second proxy's date was a day ahead. When the gateway restarted, that proxy closed a meeting that was 10 s old, and no access log had the close.

**Cause.** Dates may close a meeting whose hours have passed, if they all agree. With no answer from the gateway, only the proxy's own was asked.

**Fix.** The servers' date and the clock of the last gateway that answered must agree too. The close is logged.
A proxy that has heard no gateway since it started, and whose servers share a machine, still has only its own date.

**Test.** `tests/life/test_told_again.py::test_one_proxys_wrong_date_closes_no_meeting_while_it_cannot_hear_the_gateway`.

**Cost.** One test had passed only by this bug: `test_a_forgotten_meeting_expires_though_the_next_was_opened_blindly_and_the_date_then_leapt`. Its forgotten meeting is muted, and had been closed by the wrong date.
It now stays muted until its hours are over, so the test gives it short hours. The blind opening that leads there is itself refused now.
