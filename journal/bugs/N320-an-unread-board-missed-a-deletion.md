# N320: A proxy that no phone had read missed a deletion

State: fixed

Found by: a tester of N290's fix, with real processes.

**How it showed.** A phone was away while the proxy restarted, sound was deleted and the archive went off. It came back, and kept the deleted lines.

**Cause.** After its first answer, the proxy asked the archive for deletions only once somebody had read the captions.

**Fix.** It asks every 2 s while a meeting is open.

**Test.** `tests/proxy/test_attendee.py::test_a_new_proxy_follows_deletions_though_nobody_has_read_its_captions`.

**Cost.** One more request to the archive every 2 s, for each open meeting that nobody reads.
