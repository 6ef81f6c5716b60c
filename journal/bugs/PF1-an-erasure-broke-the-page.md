# PF1: An erasure in an open meeting broke its page for good

State: fixed

Found by: a review of the pages at f19b7a90, in Chromium

**How it showed.** After a reload the page showed only a script's error.

**Cause.** The page dated the erasure by the meeting's clock before it had given that clock the meeting.

**Fix.** It does that first.

**Test.** `tests/proxy/test_pages_after_an_erasure.py`

**Cost.** None.
