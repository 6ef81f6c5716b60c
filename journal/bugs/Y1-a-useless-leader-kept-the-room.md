# Y1: A leader that could serve nobody kept the room from its standby

State: fixed

Found by: not recorded.

**How it showed.** A leader that heard no node, or whose wired link was out, went on announcing. The room stayed silent beside a healthy standby. This
is the other half of I6.

**Cause.** A standby took any word from the leader for a sign of health.

**Fix.** The leader announces that it is deaf, or has lost both the archive and the proxy. A standby that hears the nodes, or that the proxy reaches,
counts such announcements as silence. So only a better placed gateway takes over, and two that are both cut off do not take turns.

**Test.** `tests/gateway/test_split_rooms.py::test_a_standby_takes_over_from_a_leader_that_is_heard_and_hears_nothing`, and
`::test_a_leader_that_has_lost_the_proxy_and_the_archive_gives_way_to_a_standby_that_the_proxy_reaches`.

**Cost.** Two bytes an announcement. The takeover comes about 2.5 s after the leader went deaf, or 4.5 s after it was unplugged.
