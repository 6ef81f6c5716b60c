# N62, N66: A deleted meeting was served while the only server with its tombstone was off

State: fixed

Found by: a tester of the recent fixes to deletion, with real processes.

**How it showed.** One server was off at a deletion. Later another was wiped, and the third was off. History gave all 423 frames of the deleted meeting until the third came back.

**Cause.** The two servers that answered were taken to know every rule. The proxy had forgotten the order as soon as a majority had it. A lifted retention was missed in the same way, and the old one destroyed all 323 frames of a room (N66).

**Fix.** The proxy keeps an order, and has the gateway withhold its sound, until all three servers have the tombstone. Nothing expires by a room's retention while a silent server may know more than the other two.

**Test.** `tests/proxy/test_destroying.py::test_a_deleted_meeting_is_withheld_while_the_only_server_that_has_its_tombstone_is_off`,
`tests/archive/test_wrong_clocks.py::test_nothing_expires_while_only_a_silent_server_may_know_that_the_retention_was_lifted`

**Cost.** While a server is off, a deleted meeting keeps a file with no title or names, and each new client of its room costs two more requests to the gateway.
If one server is off and another has restarted, `archive retain` only withholds until the first is back or replaced, and an alarm says so.

**If no proxy or gateway has heard of it,** as after `archive delete` with both off, the two servers hold just what they would if nothing had been deleted. So [their frames wait](WK37-a-reading-ends-early.md) for the third.
`tests/gateway/test_unvouched_history.py::test_no_client_gets_sound_that_only_a_silent_server_knows_to_be_deleted` shows that. The archive's own token still reads them if one server is sure, and its command then exits with 1.

**Rerun.** On real processes, a client got 118 deleted frames before this, and none after.
