# Q1: `archive delete --all` destroyed what the room said next

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** In [the seeded stories](../life.md), a gateway had booted with a date that was behind. `archive delete --all`
then erased new speech as it was stored: for up to a minute on one machine, and otherwise for as long as the room was behind.

**Cause.** The tombstone ended at the servers' time, which was the room's future.

**Fix.** It ends at the archive's newest frame.

**Test.** `tests/archive/test_wrong_clocks.py::test_a_deletion_spares_what_a_room_whose_clock_is_behind_says_next`

**Cost.** `archive delete` leaves sound that is later than the newest frame and has yet to be saved. It prints the span that it
took.
