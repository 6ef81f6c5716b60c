# GS5: An unmute was confirmed while no gateway could start the nodes

State: fixed

Found by: a tester of the fixes of leading, with real processes.

**How it showed.** The leader's machine was off, with four of seven nodes, so [the standby waited](../one-leader.md). An unmute got 200, the nodes stayed muted, and what was said after it is in no stream.

**Cause.** Only a leader orders a start. A standby's word confirmed one all the same, since it used to lead within seconds.

**Fix.** A standby that has heard no leader for 3 s passes a proxy's fresh start on. The nodes keep the sound, and whoever leads next fetches it.
A standby knows no place, so a node begins when it hears the order, and erases nothing for it.

**Cost.** There is no live sound until a gateway leads. So if none does within 4 s, the order is answered 503 with `stands`, and the meeting is not `confirmed`.

**Test.** `tests/gateway/test_unmuting_with_no_leader.py`, and `tests/proxy/test_missed_mutes.py::test_an_unmute_is_not_confirmed_while_only_a_standby_that_waits_has_it`.
In two early tries on real processes, with the leader and four of seven nodes cut off in a mute, no speech was lost, but the unmute got 200. In the one that was looked at, the standby had led without that wait; why was not traced, and their logs are gone.
Two later runs, one with the same script, logged each of the standby's reasons. It waited for all of the 30 and 37 s for which it was watched, and the unmute got 503 with `stands`. In the one that looked, its three nodes started.
So that lead is not reproduced. The first test now asserts the wait.
