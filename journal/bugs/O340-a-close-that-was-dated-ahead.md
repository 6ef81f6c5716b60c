# O340: A meeting that one wrong clock closed was served past its retention

State: fixed

Found by: [the seeded stories of whole meetings](../life.md)

**How it showed.** A proxy whose date was a year ahead closed a meeting that was to be kept for 12 hours. The venue was then off for a day. Afterwards the meeting was served, and in no doubt. It still goes once proxies have counted its retention.

**Cause.** Only the closing proxy's date says when a meeting is overdue. Version 0.3.1 also noted the date of the archive's servers.

**Fix.** A close has two dates: its giver's, and its floor on the room's clock. If they are over five minutes apart, the meeting is withheld and in doubt by the earlier.
The median of those and the servers' date would spare a person, but a gateway that closes a meeting by its hours has only the first two.

**Test.** `tests/life/test_found.py::test_a_meeting_that_one_wrong_clock_closed_is_in_doubt_when_it_has_expired_in_an_outage`.

**Cost.** If the room's clock was behind at a close, the meeting is withheld that much too early, until a person keeps it. Nothing is destroyed.
