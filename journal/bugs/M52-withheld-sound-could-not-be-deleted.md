# M52: `archive delete` refused sound that the dates withheld

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** Seed 73017 of [the stories](../life.md), with more faults. After an outage the room's retention withheld a stream, and `delete` said that there was no such audio. A longer retention would have served it again.

**Cause.** The command counted the frames that a reader gets.

**Fix.** It counts the withheld ones too. `+SECONDS` is still from the oldest frame that `list` shows.

**Test.** `tests/archive/test_wrong_clocks.py::test_sound_that_the_dates_withhold_can_be_deleted`.

**Cost.** None.
