# E11: Sound at nearly 16 kHz was dated seconds wrongly

State: partly fixed

**How it showed.** At 15,625 Hz, samples were dated 2.9 s early after two minutes, with no line in the log.

**Cause.** A node accepted rates that were 3% off. The clock took its own misfit for unevenness, and so believed less and less in any drift.

**Fix.** Unevenness is now judged between neighbouring deliveries, so the clock follows 0.1% to within 5 ms. Sound that is 20 ms from the clock, or
0.15% off, is withheld, and after a minute of that the node exits with a message.
**Open:** from a source as uneven as a phone, sound is given with up to 90 ms of error before that. Left to try: withhold an uneven source until its rate is known.

**Test.** `tests/devices/test_live_sound.py::test_sound_at_nearly_16_khz_is_refused_or_keeps_its_time`,
`::test_sound_that_is_within_a_thousandth_of_16_khz_is_all_heard`,
`::test_a_source_that_is_starved_for_twenty_seconds_and_then_catches_up_is_heard_again`.
The expected failure is `tests/devices/test_live_sound.py::test_sound_at_a_wrong_rate_is_not_misdated_before_it_is_refused`.

**Cost.** Such a node is silent for a minute, and then exits.
