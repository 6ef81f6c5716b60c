# Q7: After a boot with an early date, new speech fell under the last tombstone

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** In the seeded stories, a gateway was replaced by one whose date was behind, or the one machine booted so.
The next second or so of speech was destroyed, by the tombstone of an earlier erasure or missed close.

**Cause.** The gateway went on from the last frame or announcement. But the proxy had dated orders since, and a gateway was set
on past those only when it was idle and over a second behind.

**Fix.** Such a gateway takes the room's time if the nodes confirm it, as does any that is behind while the room listens. It begins
after every tombstone. The proxy gives no slack
to one that has only just begun to lead.

**Test.** `tests/gateway/test_calendar.py::test_an_idle_rooms_time_goes_on_while_its_gateway_is_replaced_by_one_that_is_behind`,
`tests/gateway/test_calendar.py::test_after_a_blackout_no_new_frame_is_dated_under_a_tombstone`,
`tests/gateway/test_calendar.py::test_a_room_that_listens_keeps_its_time_though_its_new_gateway_is_only_a_little_behind`,
`tests/proxy/test_old_folders.py::test_a_new_gateway_that_is_a_moment_behind_the_last_erasure_is_set_on_before_it_listens`

**Cost.** Such a gateway may start once more. A room that is ahead is mended only with its gateways off until the true time has caught up.
