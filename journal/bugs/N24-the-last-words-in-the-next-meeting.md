# N24: The next meeting's attendees were shown the last words of the one before

State: fixed

Found by: a tester of the pages and the API.

**How it showed.** With real processes, a meeting was opened at once after a close, twelve times. In eight, a phone with the new code got a line of the old meeting, whose stream became the new one's talker 1. That breaks P65 and P73.

**Cause.** A caption belonged to a meeting if it began up to a second before the opening.

**Fix.** It must begin no more than 0.1 s before, which is as far as a first frame reaches, and end at least that long after.

**Test.** `tests/proxy/test_attendee.py::test_a_meeting_that_opens_at_once_shows_none_of_the_last_ones_words`.

**Cost.** None.
