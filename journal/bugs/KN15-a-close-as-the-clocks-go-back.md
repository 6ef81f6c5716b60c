# KN15: A close in the moment after the clocks were put back was dated ahead

State: fixed

Found by: a reader of the journal and the documents

**How it showed.** On virtual time, every date was put back by a year, and the meeting was closed at once. It was still served after its retention had passed in a power cut. This is the rest of [O365](O365-a-close-just-after-the-clocks-were-set.md).

**Cause.** The proxy read the servers' date again only at its next turn, a quarter of a second later.

**Fix.** A close first reads it again if the proxy's own date has stepped. It waits at most 0.1 s, and a mute never does.
Time with everything off still counts towards no expiry: that sound is withheld, since a wrong date must destroy nothing.

**Test.** `tests/life/test_late_expiries.py::test_a_meeting_that_is_closed_as_the_clocks_are_put_back_expires_in_time`.
