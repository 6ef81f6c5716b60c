# O61: The lab's recorder crashed if an overloaded machine held up its first connection

State: fixed

Found by: a run of 1,020 nodes as real processes on 24 cores.

**How it showed.** `micmesh run` of `venue-1020` ended with `CRASH: recorder`, and had no whole recording. No other process crashed.

**Cause.** A client's first contact must succeed within 5 s, and the proxy was starved for longer.

**Fix.** The recorder tries again until the run's deadline.

**Test.** `tests/lab/test_recorder.py::test_it_waits_for_a_server_that_is_slow_to_start`

**Cost.** None.
