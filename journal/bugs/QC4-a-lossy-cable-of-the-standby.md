# QC4: A standby's lossy cable makes the two gateways change places again and again

State: partly fixed

Found by: a tester of the core.

**How it showed.** The standby's wired link lost 5% of its packets. In 50 s there were 11 and 10 takeovers, with 35 and 45 late frames, and new ids each time. At 2% there were two. No frame was lost. Since a twin weighs its own faults, one run has had 7 takeovers, and 82 late frames of 1,596.

**Cause.** Beats go by TCP, so a retransmission is a silence. The twin asks a proxy whether its own cable works, and a lossy cable lets most pings pass. `Pulse` measures irregularity by the times of sending, which loss leaves even, so the patience never grows.

**Fix.** A beat that comes late counts as [the twin's own stall](../who-leads.md), and so lengthens its wait. A leader that was deposed while the cable held its words up is told so, and bears with as much.
As real processes, 50 s at 5% loss then had 2, 1 and 2 takeovers, with 0, 2 and 14 late frames. The code before had at least six in one run.

**Open.** The first such silence can still move the room, and the gateway with the lossy cable then keeps it. So can a word that TCP must repeat twice.
To depose a leader that is heard on the radio only if it, or a proxy, says that it serves nobody would end that. It needs a new word, and was not tried.

**Test.** `tests/gateway/test_twins_that_would_do_no_better.py::test_a_lossy_cable_of_the_twin_is_no_failure_of_the_leader`.
Beside it, `test_nor_is_the_first_word_that_its_cable_loses` is an expected failure: one loss of 10 ms moved the room in six rooms of six. No test holds a word that is repeated twice.
