# O302: An erasure's margin took three frames from after a power cut

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), played by a developer

**How it showed.** In seed 99924 the power failed in a talker's speech, for an hour, and the gateway came back with its date exactly an hour behind. Erasing that talker destroyed the first three saved frames of another, who had spoken just after the power came back.

**Cause.** By reading the story: an erasure takes everyone's sound for a moment after its talker's speech. The wrong date made the first moment after the power cut the next one in the room's time.

**Fix.** [Orders as facts](../orders.md). A talker's moments are destroyed only in takes whose clocks are in step with the one that shows them. In any other, that time is in doubt.

**Test.** `tests/life/test_wrong_dates.py::test_an_erasures_margin_takes_nothing_from_after_a_power_cut_that_a_wrong_date_hides`.

**Cost.** Format 3.
