# O110: A deletion took another meeting that was dated in the time that the clock had skipped

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), played by a developer.

**How it showed.** In seed 89264 a gateway whose date was a year behind was set on during a meeting. After a power cut and a restore, with the archive out of the proxy's reach, it held another with the old date.
The folder was then restored again, and deleting the first meeting destroyed 92 frames of that other.

**Cause.** The first meeting's span was a year long, and its tombstone covered all of it. No folder or register had the other meeting.

**Fix.** The time that a leap of over five minutes skips is a blind span, in which any sound is in doubt.

**Test.** `tests/proxy/test_forgotten_meetings.py::test_a_deletion_spares_a_forgotten_meeting_that_is_dated_in_the_time_that_the_clock_had_skipped`.

**Cost.** After such a meeting's deletion the proxy watches that time for a week. If the folder lacks the meeting, its expiry needs a person.
