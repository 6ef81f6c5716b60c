# K1: Anyone who reached an archive server could end it

State: fixed

Found by: the review of 0b20f5c, in its part on the trial patches.

**How it showed.** A stranger logged in as the user "critical write error", and the first fix of B11 ended the server.

**Cause.** It looked for those words in the server's log, which quotes what strangers send.

**Fix.** The log is not read at all. The supervisor believes the kernel, and the server's own health report on loopback.

**Test.** `tests/archive/test_supervisor.py::test_a_stranger_cannot_restart_a_server_by_what_it_logs`

**Cost.** Other users of that machine can read NATS's monitoring pages, which have rooms' names and sizes but no sound or
secrets.
