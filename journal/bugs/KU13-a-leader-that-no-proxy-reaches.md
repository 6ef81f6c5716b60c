# KU13: A leader that no proxy reaches is not replaced

State: fixed

Found by: its developer, and a tester of the live path

**How it showed.** A leader lost both proxies, and still had the archive. No client was served, though the proxies reached the twin. The sound was saved.

**Cause.** A leader is of no use only if it reaches neither a proxy nor the archive.

**Fix.** The leader says by wire that no proxy has been in touch for 3 s. If one reaches the twin for 3 s more, and the nodes hear the twin, it takes over.

**Cost.** Clients still get nothing for those 6 s. The twin does not know whether it reaches the archive. If it does not, the room is live and its saving waits.
If the wire is cut too, and the leader has the archive, it keeps the room as before.

**Test.** `tests/gateway/test_who_leads.py::test_a_leader_that_no_proxy_reaches_gives_way_to_a_twin_that_one_does`, and the one after it.
