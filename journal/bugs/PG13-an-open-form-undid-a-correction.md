# PG13: A form that was left open undid a colleague's correction

State: fixed

Found by: writing the test of two people who correct one line, at 92963b18

**How it showed.** One took words out. The other, whose form was already open, mended a letter, and the words came back.

**Cause.** A correction carries all of its line, and the later one stands.

**Fix.** The page also sends the words that it showed, as `was`. The proxy refuses the change if the line no longer has them.

**Cost.** One proxy makes a meeting's corrections one at a time. Two that reach different proxies at the same instant can still cross.

**Test.** `tests/proxy/test_pages_from_day_to_day.py`, in Chromium.
