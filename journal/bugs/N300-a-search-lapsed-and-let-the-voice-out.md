# N300: A held-up proxy let a waiting client hear an erased talker

State: fixed

Found by: a tester of N262's fix, with real processes.

**How it showed.** An erasure waited for the archive, and the proxy was paused for 35 s, or its disk hung. A client that waited for history then got about 150 frames that the erasure later destroyed.

**Cause.** A gateway forgets a search that the proxy has not repeated for 30 s, since one that has restarted may never say that it is over. It then let the waiting frames go.

**Fix.** It drops the clients that were connected by then. They resume through the proxy, which first tells of the search again.

**Test.** `tests/gateway/test_late_frames.py::test_a_client_that_waits_for_a_search_is_dropped_and_not_served_if_the_proxy_falls_silent`.

**Cost.** If the proxy is silent for 30 s during a search, the room's clients have to reconnect, with close code 1013. One that has only restarted no longer causes that ([O261](O261-a-restored-proxy-left-a-search-to-lapse.md)).
