# N9: A reset of its connection to an archive server could crash the gateway

State: fixed

Found by: a tester of saving and failover.

**How it showed.** A gateway was held up for 0.2 s while its connections to the archive were reset. It exited in four runs of four, and clients that read history were cut off.

**Cause.** Under uvloop, a write to a connection that has just been reset raises `RuntimeError`, which a replica did not take for a failure of its server.

**Fix.** It does, and connects again.

**Test.** `tests/archive/test_real_servers.py::test_a_connection_that_is_reset_just_before_a_write_counts_as_a_silent_server`.

**Cost.** None.
