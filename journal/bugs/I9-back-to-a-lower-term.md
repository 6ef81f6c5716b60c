# I9: Epochs fell when the proxy went back to an older leader

State: fixed

Found by: the review of 0b20f5c, in its part on a deployed venue.

**How it showed.** In a split the proxy followed the new leader, lost it, and went back to the old one. Streams that had been taken over got 530 more live frames.

**Cause.** The proxy followed any gateway that led alone for 2 s.

**Fix.** It tells that gateway to give way instead, and follows it once it has a new term. Merely refusing to go back would leave the room
silent for as long as the newer gateway is away.
That request at first followed redirects, so a stolen gateway could send the proxy elsewhere. And a gateway that had been told once could be followed
untold, behind a later successor. Both are mended.
A proxy that restarted forgot the highest term, and followed the older leader: streams that had been taken over got 560 more live frames in 18 s.
It now writes the term and its gateway to `leaders.json` before it follows them. If that file is lost too, the older leader still gives way once it reaches
the archive, where its successor has left its term.

**What this first fix left:** with neither the file nor the archive, the proxy follows the older leader, so epochs can fall. No fix is possible that serves the room: nothing that knew of the
successor is within reach, so the proxy sees what it would at its first start beside a dead standby.

**Test.** `tests/proxy/test_leaders.py::test_a_gateway_that_goes_on_behind_a_lost_successor_is_told_to_give_way_and_is_followed_only_afterwards` and
`tests/field/test_site_splits.py::test_epochs_do_not_fall_when_the_proxy_loses_the_newer_leader`.
`tests/proxy/test_leaders.py::test_a_proxy_that_restarts_does_not_follow_a_gateway_that_goes_on_behind_a_lost_successor` shows whom the proxy follows, and has no client.
`tests/proxy/test_leaders.py::test_a_proxy_that_has_lost_its_file_does_not_follow_a_gateway_behind_a_lost_successor` is an expected failure, which now counts under [T11](T11-a-stream-goes-on-after-its-takeover.md).

**Cost.** One more takeover, which made clients wait 10 s in one play, and one new request from the proxy to a gateway. Each takeover waits for one synced file, and for at most 0.5 s.

## After 0.4

A resuming client's stream ids do show the newer term. A gateway with a lower one now closes that connection with 1013, so no client that resumes goes back
(`tests/gateway/test_receipts.py::test_a_gateway_does_not_take_a_client_back_that_has_had_a_later_ones_frames`). The proxy still follows the older leader, so the expected failure stands, and such a client waits until the split ends or the archive answers.

## Leading on evidence

The older leader is on the smaller side, and [now publishes nothing there](../one-leader.md). Once its successor has died, it starts again with a higher term. So whom the proxy follows matters only after ten minutes. That is shown by
`tests/gateway/test_split_rooms.py::test_a_leader_in_a_minority_does_not_go_on_behind_a_successor_that_has_died`. A split of over ten minutes is [T11](T11-a-stream-goes-on-after-its-takeover.md).
