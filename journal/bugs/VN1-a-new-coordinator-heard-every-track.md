# VN1: A new coordinator opened streams for talkers who were silent

State: fixed

Found by: tracing a storm with a roving microphone ([the figures](../replaced/unsure-streams.md#under-faults)).

**How it showed.** Just after a change of coordinator, up to four streams began at once. Each had a bare microphone of whoever was speaking, and some were linked to other people.

**Cause.** An adopted track counts as last heard at some slot. That was the very slot of the successor's first refresh, so the tracker reported that it had just heard them all.
Every known talker whose stream had ended then got a new one.

**Fix.** They count as heard one refresh earlier.

**Test.** `tests/node/test_coordinator.py::test_a_successor_opens_no_stream_for_a_known_talker_who_is_silent`

**Cost.** None is known.
