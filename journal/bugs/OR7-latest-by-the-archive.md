# OR7: A proxy that reached only the archive gave the meeting before as the latest

State: fixed

Also: WK62

Found by: [the seeded stories with the real client](../who-may-take-an-order.md)

**How it showed.** In seed 810001, one proxy opened a meeting. The other, which could not reach the gateways, was then asked for `latest`, and gave the one before. An export would have been another client's.

**Cause.** An opening is confirmed once the gateway has it, but a reading took the archive's word alone. Only changes needed the gateway.

**Fix.** Every request that says `latest` or `current` needs the gateway, but for a stop.
`meeting erase` and `delete` now also mean the latest meeting when they only say what would go. They meant the open one, which cannot be deleted (WK62).

**Cost.** While a room's gateways are off, its meetings must be named by id.

**Test.** `tests/life/test_told_again.py::test_a_proxy_that_reaches_only_the_archive_does_not_take_the_meeting_before_for_the_latest`.

**Also seen.** In seed 811340, a proxy that was behind answered a close of `current` with a meeting that had long been deleted. If no meeting turns out to be open, the answer is now the latest.
