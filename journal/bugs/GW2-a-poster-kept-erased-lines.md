# GW2: A poster's page kept a closed meeting's lines after an erasure

State: fixed

Found by: a tester of the fixes to words, at 7da0276c

**How it showed.** They stayed, with Save, after a deletion too.

**Cause.** The fix of PG5 ignored the feed while no meeting was open.

**Fix.** The feed's edition outlasts the close, and changes when that meeting is erased, corrected, deleted or expires. The page goes by it.

**Cost.** A restart of the proxy clears the page too, and so does a next meeting that is not on the poster, which the first fix missed. A reader with the meeting's own code is shut out at the close, and keeps what they have.

**Test.** `tests/proxy/test_pages_from_day_to_day.py`, in Chromium.
