# O340: A meeting that one wrong clock closed was served past its retention

State: fixed

Found by: [the seeded stories of whole meetings](../life.md)

**How it showed.** A proxy whose date was a year ahead closed a meeting that was to be kept for 12 hours. The venue was then off for a day. Afterwards the meeting was served, and in no doubt. It still goes once proxies have counted its retention.

**Cause.** Only the closing proxy's date says when a meeting is overdue. Version 0.3.1 also noted the date of the archive's servers.

**Fix.** Three clocks date a close: the proxy's, the servers' and the room's. It is dated no later than both of the last two, so the meeting is withheld in time.
And the room's clock alone, by the close's floor, raises the doubt. To withhold by that floor too was tried first: a gateway that was a year behind then withheld a meeting of today.

**Test.** `tests/life/test_found.py::test_a_meeting_that_one_wrong_clock_closed_is_in_doubt_when_it_has_expired_in_an_outage`.

**Cost.** If whoever closed it did not know the servers' date, one clock stands against one. The meeting is then in doubt, with an alarm, but is served.
A room's clock that was behind by more than the retention raises a false alarm.
