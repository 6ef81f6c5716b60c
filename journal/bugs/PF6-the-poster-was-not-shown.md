# PF6: Nothing showed that a meeting was on the poster

State: fixed

Found by: a review of the pages at f19b7a90, in Chromium

**How it showed.** It could also be ticked together with Private, which silently won.

**Cause.** Never built.

**Fix.** The room's page says so, and ticking either box clears the other.

**Test.** `tests/proxy/test_pages_that_stay_true.py`

**Cost.** None.
