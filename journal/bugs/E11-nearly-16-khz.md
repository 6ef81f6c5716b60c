# E11: Sound at nearly 16 kHz was dated seconds wrongly

State: fixed

Found by: the review of 0b20f5c, in its part on crashes.

**How it showed.** At 15,625 Hz, samples were dated 2.9 s early after two minutes, with no line in the log.

**Cause.** A node accepted rates that were 3% off. The clock took its own misfit for unevenness, and so believed less and less in any drift.

**Fix.** Unevenness is judged by second differences, which no error of rate inflates, so an even source's rate is known at once. Sound is withheld while the quickest delivery of the last second is 10 ms from the clock
(or three times the unevenness), or the rate is 0.15% off. What was held for over 2 s is dropped, and after a minute of that the node exits with a message.
At rates from 15,625 to 16,040 Hz, an even source is now never 10 ms out (it was 22). One whose pieces come up to 30 ms late is at most 24 ms out (71), which is less than that lateness: [G2](G2-dropped-samples.md) says why no node can do better in time.

**Test.** `tests/devices/test_live_sound.py::test_sound_at_nearly_16_khz_is_refused_or_keeps_its_time`, the two after it, and
`::test_a_source_that_is_starved_for_twenty_seconds_and_then_catches_up_is_heard_again`.

**Cost.** Such a node is silent for a minute, and then exits. An uneven source that is 0.1% off loses up to 30 s of its first minute, which used to be up to 20 ms out. One whose pieces come up to 80 ms late has 2% of them held back.
