# N301: Clients that had kept up got no sound if a talker was erased during a standby's takeover

State: fixed

Found by: a tester of N260's fix, with real processes.

**How it showed.** The archive was off, the leader was killed, and a talker was erased at once. Clients that had been connected all along got nothing for 40 s, until the archive was back.

**Cause.** They reached the standby after its first frames, so those counted as history, which waits for the search.

**Fix.** [N260](N260-a-fresh-client-waited-for-a-search.md)'s rule is for every client: what it lacks of the last 11 s before it came is late, and not history.

**Test.** `tests/gateway/test_late_frames.py::test_a_client_that_had_kept_up_goes_on_while_an_erasure_waits_and_one_that_wants_history_waits`.

**Cost.** A client that resumes from under 11 s ago may get an `unsure` gap, where it used to wait.
