# L9: A meeting that opened while the gateway was away got the last meeting's talkers

State: fixed

Found by: the review of 0b20f5c, as a lead from its part on outputs.

**How it showed.** The new meeting listed the old talkers for 3 s, linked to the closed meeting's streams. They took the
first numbers and channels, and the same people then got others.

**Cause.** A gateway that was told of the new meeting before it led never saw the old one end. So it followed the old streams
as it does after a mute.

**Fix.** The listening state says when its meeting opened. A gateway goes on from no stream that ended before that, and links
nothing to one. A gateway that ran on unaware, cut off from the proxy, has put both meetings' speech into the same streams.
Those are still listed, unnamed, so that the new meeting's part can be erased.

**Test.**
`tests/gateway/test_meeting_boundaries.py::test_a_meeting_that_opens_while_the_gateway_is_away_gets_none_of_the_last_ones_talkers`.

**Cost.** One more field in the listening state.
