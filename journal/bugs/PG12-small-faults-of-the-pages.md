# PG12: Small faults of the pages

State: fixed

Found by: a tester of the pages, at 7da82d50

**How it showed.** A name that was typed without Enter was lost at a reload, and one of 18 characters was cut off. Quotes spoilt a search, and a result opened with its search empty. An operator saw no transcript and no reason. `/#/room/%` gave an empty page.

**Cause.** Each was an oversight.

**Fix.** A page warns before it drops any text that is not saved. Names have more room, a result carries its words, and the page says who may read a transcript. Quotes are ignored, and a broken address names no room.

**Cost.** None.

**Test.** `tests/proxy/test_pages_from_day_to_day.py` and `tests/proxy/test_searching_and_waiting_pages.py`, in Chromium.
