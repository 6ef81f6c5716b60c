# KU13: A leader that no proxy reaches is not replaced

State: open

Found by: its developer, and a tester of the live path

**How it showed.** A leader lost both proxies, and still had the archive. No client was served, though the proxies reached the twin. The sound was saved.

**Cause.** A leader is of no use only if it reaches neither a proxy nor the archive.

**Left to try.** Hand over if the proxies reach the twin and not the leader.

**Test.** `tests/gateway/test_open_bugs_of_twins.py::test_a_leader_that_no_proxy_reaches_gives_way_to_a_twin_that_one_does` is an expected failure.
