# TN4: A twin that no node hears is called ready

State: fixed

Found by: a tester of the live path, on real processes

**How it showed.** The standby's radio failed one way. The status said `"twin": "ready"`, with no alarm. After a SIGTERM of the leader no frame came in 19 s.

**Cause.** `ready` showed only that the twin hears. The silence was [TN7](TN7-a-twin-that-is-no-better-takes-over.md)'s.

**Fix.** A twin is ready only if two nodes have answered it in the last 2 s, and it loses under a tenth of its time to stalls of over 30 ms. Otherwise the room has the alarm `standby_down`.
A twin that is not ready still takes over from a leader that has ended, and leases from the archive.

**Cost.** A standby on a machine that stalls now raises that alarm. See [the design](../no-better.md).

**Test.** `test_a_twin_is_ready_only_while_the_nodes_hear_it` and `test_a_twin_is_ready_only_while_it_keeps_up`, in `tests/gateway/test_twins_that_would_do_no_better.py`.
