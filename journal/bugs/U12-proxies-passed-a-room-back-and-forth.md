# U12: Two proxies passed a room's captions back and forth

State: fixed

Found by: [a trial of the transcripts](../breaking-the-transcripts.md).

**How it showed.** On a busy machine, `test_no_line_is_lost_or_doubled_as_a_captioner_then_a_proxy_then_the_last_captioner_dies` got no line in 150 s. The room's recogniser had been started 45 times.

**Cause.** One request that the gateway answered late lowered a proxy's rank, so the other took the room. No recogniser lived long enough to give a line.

**Fix.** A proxy counts as cut off only after 10 s with no answer.

**Test.** `tests/proxy/test_captioners.py::test_a_proxy_keeps_a_room_through_unanswered_requests_and_gives_it_up_when_it_stays_cut_off`.

**Cost.** If the leading proxy really is cut off from the gateway, another takes over 10 s later. That is within the 40 s that it reads again.
