# DB3: The guard muted a known risk, to keep a stream pure

State: fixed

Found by: a tester of the 1 dB promise.

**How it showed.** In keynote 810010 a talker was muted at risks of 4 to 16%, nine times in 1.3 s. Twelve silent frames missed the 1 dB promise.

**Cause.** The price of impurity was added after that of risk, and won for a loud frame. Without it the prices of leak and error still did: 175 frames in nine rooms were silent at a risk of over 2.5%.

**Fix.** A head has no price of impurity, since [the purse](../the-purse.md) keeps streams pure. No frame is silent at a risk of over 2.5%: it is the passthrough, which is marked degraded if a turn is unlikely.

**Test.** `tests/dsp/test_choice.py::test_what_a_stream_has_let_in_never_makes_it_take_a_risk`, and that file's four expected failures, which now pass. With the price gone, 810010 had no silent miss in two runs.

**Cost.** The rule adds about 4% to the frames that cover a risk of over 2.5%, and they are the loud ones.
