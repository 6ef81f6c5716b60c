# Z1: A drop in a node's first seconds misdated up to 38 s of its sound

State: partly fixed

**How it showed.** A simulated card dropped 400 ms, 2.2 s after it began. The next 38 s of sound were over 10 ms from their time. A drop of 24 ms cost 18 s.
A source that was held up for its first 3.5 s did the like.

**Cause.** `SampleClock` declares no slip until it has 3 s to go by. It fitted its line across the step, and took that for drift.

**Fix.** If the quickest delivery moves by over 10 ms in the third or the fourth second, the node begins again with a new clock. That is done only in those
seconds, so that an uneven source still starts.
**Open:** a second drop, within 2 s of the new start, is not looked for. One of 400 ms misdated 8 s of sound. Left to try: begin again a few times.

**Test.** `tests/devices/test_live_sound.py::test_samples_that_are_dropped_while_a_node_starts_misdate_nothing_later`.
The expected failure is `tests/devices/test_live_sound.py::test_a_second_drop_while_a_node_starts_misdates_nothing_later`.

**Cost.** Such a node joins 2 or 3 s later.
