# AC11, AC14, PG10: Three wrong outcomes of a close

State: fixed

Found by: a tester of the orders and of access, on real processes, and a tester of the pages

**How it showed.** A close of `current` was confirmed for a meeting that the other proxy had just replaced (AC11). A deletion made the close
unconfirmed (AC14). A page whose question "End A?" had stood open muted the next meeting (PG10).

**Cause.** `current` was resolved once, before the gateway was asked. A deletion dropped every note. The page backed a slow close with a mute of the
room.

**Fix.** A stop is given at once, and again for an older meeting that the gateway then tells of. A deletion drops only text. The page backs a close
only while it shows that meeting.

**Test.** `tests/life/test_told.py::test_a_close_ends_the_meeting_that_the_other_proxy_has_just_opened`,
`tests/life/test_told.py::test_a_close_stays_confirmed_when_its_meeting_is_deleted`. `tests/proxy/test_ending_on_the_page.py`.
