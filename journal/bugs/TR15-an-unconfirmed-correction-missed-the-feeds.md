# TR15: A correction that was stored, and not confirmed, reached no feed

State: fixed

Found by: a tester's soak of two proxies under faults, with seed 31001

**How it showed.** Both proxies' feeds had an earlier correction, 20 s after the transcript had a later one. The editors' last requests had been cancelled in flight.

**Cause.** Feeds read the store again only for the note that follows a correction. A request that ended between the two left none. The soak's log does not trace this, but its lost correction was among the last, and stopping a request there shows the same.

**Fix.** A cancelled request writes that note too. Since a proxy may also die there, it now notes which of its announced versions is stored. While one is not, feeds read the store every 5 s.

**Cost.** One more note for each proxy. After a correction that failed, that reading goes on until the meeting closes.

**Test.** `tests/proxy/test_after_a_correction.py::test_a_feed_gets_a_correction_whose_proxy_stopped_just_after_storing_it`

**Rerun.** Once, with that seed, and no feed lacked a correction. One had a corrected line twice. A board that has a line from the store added it again when a peer sent it, which
`test_a_line_that_a_peer_sends_after_its_correction_is_not_shown_again` shows, with words that were taken out too. That is fixed, and [no later soak](../corrections.md#the-soak) had it.
