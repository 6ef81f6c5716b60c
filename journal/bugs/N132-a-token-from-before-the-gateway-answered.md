# N132: A token that the proxy made before its gateway had answered could still hear the past

State: fixed

Found by: a tester of N23's fix.

**How it showed.** The proxy booted ten minutes slow, and made an `audio` token before its gateway answered. Once its clock had been put right, that token got all 319 frames from before its issue.

**Cause.** A token carries the difference of the two clocks ([N23](N23-a-step-of-the-proxys-clock-moves-a-tokens-past.md)). None was known yet, so it was left out, and the present one was used.

**Fix.** Such a token says that the difference is unknown, and counts from its first use in that room.

**Test.** `tests/proxy/test_stepped_clocks.py::test_a_token_that_is_made_before_a_gateway_has_answered_hears_nothing_from_before`

**Cost.** It cannot replay the sound between its issue and its first use. **Format:** `ahd` is 2^32 for such a room.
