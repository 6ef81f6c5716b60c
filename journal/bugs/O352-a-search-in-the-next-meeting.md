# O352: A talker's erasure takes kept sound of the next meeting

State: fixed

Found by: [the seeded stories of whole meetings](../life.md)

**How it showed.** Seed 150118. A gateway missed a close and the next opening, and then lost power. A person kept the sound in doubt, which was the next meeting's.
A talker of the first meeting had been erased. The proxy asked whether a stream of that sound was theirs, with no word that it might be another meeting's, and the verdict destroyed 24 saved frames.
In a scripted story the talker's own stream ran on into the next meeting, and the search destroyed 125 saved frames without asking.

**Cause.** It is [O341](O341-kept-sound-of-the-next-meeting.md)'s: kept sound stays with the meeting that recorded it. That fix bounded a deletion, and not a search.

**Fix.** A search only withholds kept sound that may be the next meeting's, and a doubt about a voice there says that it may be.
The stories' operator reads those words, and so keeps that sound in seed 150118. A person who erases it all the same destroys it.

**Test.** `tests/life/test_found.py::test_a_talkers_erasure_spares_what_they_said_in_the_next_meeting_though_a_person_kept_that`.
