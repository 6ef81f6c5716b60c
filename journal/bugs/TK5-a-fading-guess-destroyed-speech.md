# TK5: An `active` that only faded in an outage destroyed the next speaker's words

State: fixed

Found by: a tester of the fix of TK1, on real processes.

**How it showed.** Ada's turn ended as the radio dropped out. Erasing her took Bob's answer, up to 3 s after her last word.

**Cause.** An unjudged `active` fades to 0.5 over 2 s, and so passed for a judgement. A head's first frame after the outage said 0.7.

**Fix.** The search knows the fade by its formula. It treats that, and 0.3 s after it, as unjudged.

**Test.** `tests/proxy/test_erasing_remarks.py::test_an_outage_at_the_end_of_a_turn_does_not_destroy_the_next_speakers_words`. The find's script held, once.

**Cost.** An outage in the erased talker's own turn is a doubt too.
