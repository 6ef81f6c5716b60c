# CI5: `archive delete` succeeded, and left the sound on a server that had just come back

State: fixed

Found by: its developer, while tracing [CI4](CI4-a-late-login-looked-like-a-silent-server.md)

**How it showed.** The command exited with 0 and no warning, and one server's file still had the sound. No reader was given it, and a gateway or a scrub would have removed it later.

**Cause.** The sweep passes over a silent server. The command then asked afresh which servers were silent, and by then that one answered.

**Fix.** If the sweep missed a server and all answer now, the command sweeps again. If that misses one too, it warns and exits with 1.

**Test.** `tests/archive/test_late_logins.py::test_a_deletion_sweeps_a_server_that_is_back_before_it_ends`
