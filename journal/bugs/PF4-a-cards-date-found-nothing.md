# PF4: The date on a meeting's card did not find it

State: fixed

Found by: a review of the pages at f19b7a90, in Chromium

**How it showed.** With the browser in Los Angeles and the server on UTC, an evening's meeting was not found.

**Cause.** The card has the browser's date, and the index the server's.

**Fix.** The page asks for the server's neighbouring dates, and keeps what its own zone puts on that day. It also takes the date as the card spells it.

**Test.** `tests/proxy/test_pages_that_stay_true.py`

**Cost.** Five requests in place of one. The API still goes by the server's zone.
