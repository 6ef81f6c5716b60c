# O114: A restore just after a talker's erasure brought their name back

State: fixed

Found by: a developer, by reading.

**How it showed.** On virtual time, the folder was restored within a second of the answer. The sound was gone, but the meeting listed the talker by name.

**Cause.** The register was told of the erasure only at the next round, up to a second later.

**Fix.** It is told before the answer. If the servers that have just taken the tombstones refuse that, the answer stands, and it is tried every second.

**Test.** `tests/proxy/test_forgotten_meetings.py::test_a_restore_just_after_a_talkers_erasure_is_answered_does_not_bring_their_name_back`.

**Cost.** The answer waits for one more write to the servers.
