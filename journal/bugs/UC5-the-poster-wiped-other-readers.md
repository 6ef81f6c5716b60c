# UC5: Putting a public meeting on the poster wiped every screen and phone

State: fixed

Found by: a tester of the clients

**How it showed.** All lines so far went, also for a late joiner with the meeting's own code.

**Cause.** The poster must not show what came before, and all readers shared one feed.

**Fix.** The poster's readers have a board and a feed of their own, and the meeting a note of its own for that time.

**Cost.** Each room ticks two boards. With a poster, it sends two snapshots to the attendees' process.

**Test.** `tests/proxy/test_second_thoughts.py::test_what_was_said_in_private_stays_off_the_rooms_links_once_the_meeting_is_public`. It had required the wipe of staff's feed in both cases. It now requires their exact lines, and the poster's.
