# TO7: The doctor passes a node that died in the check's last seconds

State: fixed

Found by: a tester of the operator's tools

**How it showed.** One of five real nodes was killed about 2 s before the end of `micmesh doctor`. The check waited 10 s more for it, and got no levels of it. It then named no fault, and exited with 0 (P219).

**Cause.** `measure`, in `gateway/api/doctor/measurements.py`, calls a node away only if its last reply came over 3 s before the end. It does not ask whether the node's final facts ever came.

**Fix.** A node that has given no final facts by the end of that wait was away.

**Test.** `tests/gateway/test_doctors_last_seconds.py::test_a_node_that_dies_during_the_check_is_named`.

**Rerun.** The tester's script was not run again.
