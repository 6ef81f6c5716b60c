# QC4: A standby's lossy cable makes the two gateways change places again and again

State: open

Found by: a tester of the core.

**How it showed.** The standby's wired link lost 5% of its packets. In 50 s there were 11 and 10 takeovers, with 35 and 45 late frames, and new ids each time. At 2% there were two. No frame was lost. Since a twin weighs its own faults, one run has had 7 takeovers, and 82 late frames of 1,596.

**Cause.** Beats go by TCP, so a retransmission is a silence. The twin asks a proxy whether its own cable works, and a lossy cable lets most pings pass. `Pulse` measures irregularity by the times of sending, which loss leaves even, so the patience never grows.

**What would mend it.** No fix has been tried. Counting late arrivals would cover one retransmission, of 0.2 s, but not two, and would slow a true takeover whenever the twin itself reads late. The better rule is to depose a leader that is heard on the radio only if it, or a proxy, says that it serves nobody. That needs a new word, and new measurements of the takeover from an unplugged leader.

**Test.** `tests/gateway/test_twins_that_would_do_no_better.py::test_a_lossy_cable_of_the_twin_is_no_failure_of_the_leader`, an expected failure on virtual time.
