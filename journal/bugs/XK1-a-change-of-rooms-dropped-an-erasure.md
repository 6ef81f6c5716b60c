# XK1: A change of the rooms file dropped an erasure that was waiting

State: fixed

Found by: a tester of the core, on real processes

**How it showed.** A talker's erasure waited for a silent archive server. Another room was added to `--rooms-file`, and the server came back. 45 s later the talker's sound was still on every disk, and the whole meeting was withheld, in 2 of 2 runs.

**Cause.** The proxy begins every room's loops anew at such a change. The loop that searches kept its list of meetings in a local, and had already marked their changes as seen. The loop that sweeps did the same with its next try at a silent server.

**Fix.** The custodian keeps both. Its other loops work their lists out anew in each turn.

**Cost.** None.

**Test.** `tests/proxy/test_unsaved_meetings.py::test_an_erasure_that_waits_outlasts_a_change_of_the_proxys_rooms`
