# X83: Erased frames from before a takeover are called damaged

State: fixed

Found by: [the check of the promises](../promise-checks.md#the-checks-of-04), seed 960011.

**How it showed.** A gateway was away for 9 s, and a talker was later erased. `verify` then called 168 of the erased frames `DAMAGED`, and exited with 1, also after a scrub. No sound was lost.

**Cause.** Of a stream that is all gone, `collation._vanished` dates the last frame by the takeover's link, which is later by the length of the outage. Frames that this puts past the erasure's end count as damage.

**Fix.** The last frame is dated by the successor's first. If that is unknown too, the stream counts as erased if it fits into an erasure that ends at most 45 minutes before the link.
So a stream of which every server has lost every segment and summary, just after a longer erasure, can pass for erased.

**Test.** `tests/archive/test_erased_before_a_takeover.py::test_an_erased_stream_is_not_called_damaged_however_late_it_was_taken_over`
