# G11: Room time's rate ran away while masters kept dying

State: partly fixed

**How it showed.** The time master was killed every 3 or 5 s for eight minutes. The rate ended up to 445 ppm slow, where the gateway allows 200, and
clocks were up to 16 ms apart.

**Cause.** Each stand-in passed on its own error of rate, so the rate took a random walk.

**Fix.** A stand-in takes its own crystal as the prior for the rate, weighted by its doubt. One that is sure to 1 ppm moves it by under 0.3 ppm. In
six such runs the worst rate at any time was 84 to 161 ppm, where it had been 247 to 467. **Open:** clocks still part in such a storm, by 1 to 24 ms,
since a follower coasts for 8 s after each handover and so never mends its error. Letting surer followers go first, or refuse an unsure stand-in, did
not help. Letting a disagreement count across every disturbance cut that to 2 to 17 ms, but moved a clock by 3 ms after a spell of slow radio, so it
was undone. Left to try: let it count across handovers alone.

**Test.** `tests/protocol/test_timekeeper.py::test_room_time_keeps_its_rate_while_the_master_dies_again_and_again`, and the expected failure
`::test_clocks_stay_together_while_the_master_dies_again_and_again`

**Cost.** None was seen at a single handover.
