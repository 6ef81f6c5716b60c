# Q15: `archive retain` destroys sound that a gateway has dated too early

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** Seed 60467 of [the stories](../life.md). A room's first gateway booted with a date far behind and was cut off from the archive. The room was to be kept
for half a day. Once the faults were over, 884 frames that were minutes old were removed.

**Cause.** The room's retention went by the dates of the frames alone. The proxy sets such a gateway on only when it reaches it and the archive, and the room is idle.

**Fix.** The room's gateways keep a count of the time that they have seen pass, and each segment has the count at which it was stored, whether or not there is a retention.
It is destroyed only when the count and the dates have all gone on by the retention. A segment that is stored over five minutes after its own date also has the servers' date,
and is read until the retention has passed since then. `retain --yes` goes by the dates, and so spares it too. Sound that an earlier version stored has neither,
so `--yes` takes that by its own date, which the command shows first.

**Test.** `tests/archive/test_wrong_clocks.py::test_a_rooms_first_retention_takes_no_new_sound_that_is_dated_a_year_behind`,
`tests/archive/test_wrong_clocks.py::test_sound_that_was_stored_while_every_date_was_behind_outlives_their_mending`,
`tests/archive/test_wrong_clocks.py::test_sound_that_a_gateway_has_dated_a_year_behind_is_kept_for_the_rooms_retention`,
`tests/archive/test_wrong_clocks.py::test_the_count_does_not_leap_over_what_another_gateway_has_just_stored`.

**Cost.** A label has two more fields, of 9 bytes each, outside the checksum. Every 20 s a gateway writes each server's state, and asks its date. Time without a gateway does not count.
[Q31](Q31-late-sound-outlives-the-rooms-retention.md) is the other side of this.
