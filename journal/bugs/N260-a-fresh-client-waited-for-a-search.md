# N260: A fresh client got no sound while an erasure waited for the archive

State: fixed

Found by: a tester of N117's fix, with real processes.

**How it showed.** The archive was off, and a talker was erased just after an unmute. Clients that connected in the next 10 s had no frame until the archive was back, 45 s later.

**Cause.** A fresh client is sent a young stream from its start. Those frames waited for the search as history does, with no limit.

**Fix.** They are treated as [late frames](N117-a-late-frame-stopped-the-present.md): if the search cannot soon end, the client gets an `unsure` gap, and the present.

**Test.** `tests/gateway/test_late_frames.py::test_a_fresh_client_gets_the_present_while_an_erasure_waits`.

**Cost.** Such a client lacks up to 10 s that history may have.
