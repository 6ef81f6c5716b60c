# KN2: A captions link was refused in a meeting's first half second

State: fixed

Found by: a reading of the journal, at 7da82d50

**How it showed.** The page said that the meeting had ended, until it was reloaded. A benchmark had been made to wait.

**Cause.** The attendees' server learns of codes twice a second.

**Fix.** It refuses a code only on a bulletin that was made after the request came. The benchmark waits no more.

**Cost.** A wrong code is refused up to 0.5 s later.

**Test.** `tests/proxy/test_pages_from_day_to_day.py`
