# AC2: A paused proxy destroyed a meeting whose retention had been extended

State: fixed

Found by: a tester of the orders and of access, on real processes

**How it showed.** The retention was extended 6 s before its end, with exit status 0. The other proxy, paused for 9 s, destroyed the meeting by the
old one.

**Cause.** A reading of the archive counted as fresh for 20 s.

**Fix.** A proxy first notes in the archive that the meeting is about to expire, and by which retention. It then reads the archive, and only then
deletes. An extension is written and then looks for that note, so one of the two sees the other.

**Cost.** An expiry takes two more readings and a write. Full servers cannot take the note, and the meeting then expires on a fresh reading alone,
since expiries are what makes room.

**Test.** `tests/life/test_told.py::test_a_proxy_that_has_missed_an_extension_lets_nothing_expire`.
