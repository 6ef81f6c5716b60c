# GS5: An unmute was confirmed while no gateway could start the nodes

State: partly fixed

Found by: a tester of the fixes of leading, with real processes.

**How it showed.** The leader's machine was off, with four of seven nodes, so [the standby waited](../one-leader.md). An unmute got 200, the nodes stayed muted, and what was said after it is in no stream.

**Cause.** Only a leader orders a start. A standby's word confirmed one all the same, since it used to lead within seconds.

**Fix.** If the other gateway is silent, and this one does not lead within 4 s, an opening or an unmute is answered 503: it stands, and the nodes do not know yet.

**Cost.** A muted room cannot begin to listen during that wait, unless its gateway is started without `--standby`.

**Test.** `tests/proxy/test_missed_mutes.py::test_an_unmute_is_not_confirmed_while_only_a_standby_that_waits_has_it`.

The meeting is not `confirmed` meanwhile. **Open:** what is said in that wait is still in no stream. Letting the standby order the start was not tried.
`tests/gateway/test_unmuting_with_no_leader.py` is an expected failure.
