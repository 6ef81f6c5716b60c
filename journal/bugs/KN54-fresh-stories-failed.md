# KN54: One fresh story in 200 to 700 failed, so any change could turn a pinned one

State: fixed

Found by: a reader of the journal and the documents

**How it showed.** A seed tells another story after each change of the orders, and no run of 2,000 had passed.

**Cause.** Real faults, above all [KN4 and KN5](KN4-a-meeting-that-only-one-proxy-knew.md). The stories with the real client then found [OR6](OR6-a-restart-loses-a-stops-floor.md) and [OR7](OR7-latest-by-the-archive.md).

**Fix.** Theirs. Seeds 830000 to 831999 of `--answers --redundant` then passed in one run. Of the older kinds, 490 fresh stories passed after KN4's fix, and the pinned ones pass after these.
Their oracle still demands a close that stood only in a lost folder ([KN6](N161-withdrawn-in-an-outage-and-restored.md)), so a fresh one may yet fail on that.

**Test.** `tests/life/test_life.py`, and `python -m tests.life 830000 832000 --answers --redundant`.
