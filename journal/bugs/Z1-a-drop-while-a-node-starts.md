# Z1: A drop in a node's first seconds misdated up to 38 s of its sound

State: fixed

Found by: [an attack on the fixes](../attacks.md#sound-clocks-and-names) of sound, clocks and names.

**How it showed.** A simulated card dropped 400 ms, 2.2 s after it began. The next 38 s of sound were over 10 ms from their time. A drop of 24 ms cost 18 s.
A source that was held up for its first 3.5 s did the like.

**Cause.** `SampleClock` declares no slip until it has 3 s to go by. It fitted its line across the step, and took that for drift.

**Fix.** While it starts, a node begins again with a new clock each time that its quickest delivery moves by over 10 ms in a second, or a little more for an uneven source. It joins after three calm seconds,
and is refused if it has had none in a minute. A drop that is smaller than the source's own unevenness is [G2](G2-dropped-samples.md).

**Test.** `tests/devices/test_live_sound.py::test_samples_that_are_dropped_while_a_node_starts_misdate_nothing_later`, and the three after it.

**Cost.** Such a node joins 3 or 4 s after its last drop.
