# O302: An erasure's margin took three frames from after a power cut

State: open

Found by: [the seeded stories of whole meetings](../life.md), played by a developer

**How it showed.** In seed 99924 the power failed in a talker's speech, for an hour, and the gateway came back with its date exactly an hour behind. Erasing that talker destroyed the first three saved frames of another, who had spoken just after the power came back.

**Cause.** By reading the story: an erasure takes everyone's sound for a moment after its talker's speech. The wrong date made the first moment after the power cut the next one in the room's time.

**Fix.** None has been tried. By the room's clock the two are under a second apart, as after a takeover, where the margin must take both. A fix is left to try: end a margin where room time began anew.

**Test.** The expected failure is `tests/life/test_life.py::test_an_erasures_margin_takes_nothing_from_after_a_power_cut_that_a_wrong_date_hides`.

**Cost.** None so far.
