# O340: A meeting that one wrong clock closed was served past its retention

State: open

Found by: [the seeded stories of whole meetings](../life.md)

**How it showed.** A proxy whose date was a year ahead closed a meeting that was to be kept for 12 hours. The venue was then off for a day. Afterwards the meeting was served, and in no doubt. It still goes once proxies have counted its retention.

**Cause.** Only the closing proxy's date says when a meeting is overdue. Version 0.3.1 also noted the date of the archive's servers.

**Fix.** None has been tried. One is left to try: raise the doubt by the earlier of that date and the close's floors on the room's clock.

**Test.** The expected failure is `tests/life/test_found.py::test_a_meeting_that_one_wrong_clock_closed_is_in_doubt_when_it_has_expired_in_an_outage`.

**Cost.** None so far.
