# N350: A meeting that was opened before the nodes were on could not be deleted whole

State: fixed

Found by: a tester of N340's fix, with real processes.

**How it showed.** The proxy's folder had no meeting, and one was opened before the microphones were switched on. Its deletion got 409, and its first seconds were in doubt.

**Cause.** Since [N340](N340-N341-two-more-ways-to-lose-that-trace.md), no revision was accounted for until nodes had spoken. So the proxy's own of the day before looked like another's.

**Fix.** A proxy that has no meeting does not wait for that, since it has nothing to erase.

**Test.** `tests/proxy/test_replaced_proxies.py::test_a_meeting_that_is_opened_before_the_nodes_are_on_is_deleted_with_no_doubt`.

**Cost.** None.
