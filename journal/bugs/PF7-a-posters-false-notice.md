# PF7: A poster called a meeting private that was not

State: fixed

Found by: a review of the pages at f19b7a90, in Chromium

**How it showed.** It could do so under the last meeting's title.

**Cause.** One refusal stood for both causes.

**Fix.** The refusal says which, and the page drops the title.

**Test.** `tests/proxy/test_pages_that_stay_true.py`

**Cost.** None.
