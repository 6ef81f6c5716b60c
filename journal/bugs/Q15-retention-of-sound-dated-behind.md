# Q15: `archive retain` destroys sound that a gateway has dated too early

State: open

**How it showed.** Seed 60467 of [the stories](../life.md). A room's first gateway booted with a date far behind and was cut off from the archive. The room was to be kept
for half a day. Once the faults were over, 884 frames that were minutes old were removed.

**Cause.** The room's retention goes by the dates of the frames. The proxy sets such a gateway on only when it reaches it and the archive, and the room is idle.

**Fix.** None was tried: it was found last. A page could be kept until the retention has also passed since the servers stored it.

**Test.** `tests/archive/test_wrong_clocks.py::test_sound_that_a_gateway_has_dated_a_year_behind_is_kept_for_the_rooms_retention`, which is expected to fail.

**Cost.** None so far. A meeting's own retention is not affected.
