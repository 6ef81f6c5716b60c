# S58: Idle connections ended a run of the lab

State: fixed

Found by: [an attack on what no review had looked at](../attacks.md#what-no-review-had-looked-at).

**How it showed.** 1,500 connections to the lab's own port, with no token, ended a real run with "Too many open files". On several machines that port is open to the network.

**Cause.** It had none of the gateway's limits on strangers.

**Fix.** It listens as a gateway does.

**Test.** `tests/lab/test_real_run.py::test_idle_connections_to_the_labs_own_port_do_not_end_the_run`.

**Cost.** Each request's head is parsed twice; that was not measured.
