# PG5: A poster's reader lost the lines when the meeting ended

State: fixed

Found by: a tester of the pages, at 7da82d50

**How it showed.** The lines and Save went within 3 s.

**Cause.** The room's feed starts afresh when no meeting is open.

**Fix.** The page keeps its lines until another meeting's come, or that one loses any words ([GW2](GW2-a-poster-kept-erased-lines.md)).

**Cost.** None.

**Test.** `tests/proxy/test_pages_from_day_to_day.py`, in Chromium.
