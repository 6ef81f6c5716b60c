# U10: A guest's link gave the meeting's word list

State: fixed

Found by: [a trial of the transcripts](../breaking-the-transcripts.md).

**How it showed.** The guest's page did not show it, but the answer that the page fetched had it. A venue may use one list for all its clients, and it keeps the name of a talker who has been erased.

**Cause.** A guest got the staff's description of the meeting.

**Fix.** A guest's has no words.

**Test.** `tests/proxy/test_lasting_links.py::test_a_guest_may_read_their_own_meeting_and_nothing_else`.

**Cost.** None.
