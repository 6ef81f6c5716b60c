# M56: Erasing a talker took a whole meeting that the dates withheld

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** Seed 75331 of [the stories](../life.md). Every date had been a day behind, so the room's retention withheld a new meeting. One talker was erased, and 28 frames of another's went too.

**Cause.** The search for their moments was given no frames, and takes what the archive lacks for their speech.

**Fix.** It reads withheld sound too. It gives out only times.

**Test.** `tests/archive/test_wrong_clocks.py::test_a_search_for_a_talkers_speech_reads_what_the_dates_withhold`.

**Cost.** None.
