# KD2: A stream waited 3 s at each hole that every node had denied

State: fixed

Found by: its developer, when [the radio's draws changed](../keyed-draws.md).

**How it showed.** A gateway was paused for longer than the nodes kept their sound. Its socket had some of that time, less the datagrams that were lost. The talker was live again 10 s after the pause, and not 1 s.
That was so in 4 rooms of 20, and in 5 of 20 with the old draws.

**Cause.** A stream waits at a hole, in case a silent node answers. It also waited when none was silent, and anew at each hole.

**Fix.** It steps at once over a hole that every node has denied. All 20 rooms then recovered within a second.

**Test.** `tests/gateway/test_outages.py::test_a_moment_that_a_living_node_has_had_to_let_go_is_not_called_lost`, which now makes its holes itself.

**Cost.** None.
