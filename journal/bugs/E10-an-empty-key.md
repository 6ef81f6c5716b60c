# E10: A first start on a full disk spoiled every later start

State: fixed

Found by: the review of 0b20f5c, in its part on crashes.

**How it showed.** A traceback, and then "is not a key" at each start.

**Cause.** The key's file was created first, and written afterwards.

**Fix.** A draft is written and synced, and then linked into place. Where there are no links, it is renamed.

**Test.** `tests/devices/test_keys.py`

**Cost.** None. A power cut may leave the draft's hidden folder behind.
