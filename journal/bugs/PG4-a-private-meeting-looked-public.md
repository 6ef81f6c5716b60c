# PG4: Nothing showed that a meeting was private

State: fixed

Found by: a tester of the pages, at 7da82d50

**How it showed.** The box stayed ticked for the next meeting, and the hall's screen had no captions.

**Cause.** Only Settings showed it.

**Fix.** The meeting's bar says so. The box stays ticked, since clearing it would publish the second of two private meetings.

**Cost.** None.

**Test.** `tests/proxy/test_pages_from_day_to_day.py`, in Chromium.
