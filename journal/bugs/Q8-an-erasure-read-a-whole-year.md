# Q8: Erasing a talker read the archive 17,000 times

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** One of the seeded stories did not end. A meeting had stayed open while the date went on by a year, and a talker
was erased from it. Until such a search ends, the voice can be heard in the others' streams. Exports and transcripts read the same way.

**Cause.** The links between streams were read from one summary for each half hour of the meeting, each over a new connection.

**Fix.** The span is halved only where the summaries at its ends differ.

**Test.** `tests/archive/test_spans.py::test_the_links_of_a_meeting_in_which_the_clock_leapt_a_year_take_few_readings`

**Cost.** None.
