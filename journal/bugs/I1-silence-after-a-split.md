# I1: After a split, clients fell silent and history hid saved frames

State: fixed

Found by: the review of 0b20f5c, in its part on a deployed venue.

**How it showed.** A standby took over on its side of a split, and that side then lost power. When it was back, no client got any more sound,
and history had 491 of 2,119 saved frames.

**Cause.** Every reader took a takeover to mean that the earlier stream had stopped. The old leader rescued a link that took over its own live
streams, and the cursor then dropped all their frames.

**Fix.** A stream that went on for over 1 s past its takeover is sent whole, and the stitcher gives each moment once. A leader that rescues
such a link gives way, and starts again with a new term.

**Test.** `tests/gateway/test_both_sides.py::test_history_has_what_a_stream_saved_long_after_it_was_taken_over`,
`test_a_leader_gives_way_when_it_rescues_a_link_that_takes_over_its_own_stream`, and
`tests/field/test_site_splits.py::test_a_room_is_heard_after_the_side_that_took_it_over_has_lost_power`.
That the earlier stream goes on at all is [T11](T11-a-stream-goes-on-after-its-takeover.md).

**Cost.** One more takeover, which made clients wait 5 s in one play. `Client.events` and raw clients get the moments of a split twice, once from each gateway. That is more than the second
that a takeover may repeat, but the only other choice is to hide saved frames.
