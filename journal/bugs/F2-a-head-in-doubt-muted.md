# F2: The guard muted frames that it knew to be risky

State: fixed

Found by: the review of 0b20f5c, in its part on the 1 dB promise.

**How it showed.** Runs of muted frames missed the 1 dB promise, most under a head that had not yet heard its talker.

**Cause.** The risk at which a rest opens rose with the sound's level, up to 35%. An opened rest could send an estimate that was as silent. A doubt was dropped
between words, and a head with few microphones ignored its own `active`.

**Fix.** Under a new head the bound stops at 4.8%. A risky rest opens with the microphone, a doubt lasts 0.4 s, and `active` is heeded.
A first form stopped the bound for every head, and held a doubt for 1 s. That filled resting streams with a hall's loudspeakers.
A head that has forgotten its talker's level, as with a new reference, counts as new again. No other head's bound rises over 15%.

**Test.** The rule that mended it went with [the learned choice](../one-learned-choice.md). `tests/dsp/test_choice.py::test_a_new_head_does_not_take_an_old_stream_for_one_that_has_said_nothing`, and the one after it, now cover a new head.

**Cost.** More of other voices leaks in between turns. [The paired rooms](../fixes.md) have the figures.
