# U1: What was said in private appeared on the room's links

State: fixed

Found by: [a trial of the transcripts](../breaking-the-transcripts.md).

**How it showed.** A meeting was private for a confidential item, and was then made public. The screen, the overlay and every phone that had the poster's link got its last 200 lines.

**Cause.** Privacy decided who may connect, and not what the first message holds.

**Fix.** Making an open meeting public notes the room's time, and every caption from before then is hidden, as an erased one is.

**Test.** `tests/proxy/test_second_thoughts.py::test_what_was_said_in_private_stays_off_the_rooms_links_once_the_meeting_is_public`.

**Cost.** A room has one feed, so those lines also leave the staff's live page and the phones that have the meeting's code. The transcript keeps them. A proxy that has not heard the gateway's time refuses the change.
