# FW3: Joined WAVs that state no size were noise after the join

State: fixed

Found by: a tester of the fixes to words, phones and files, at 810e5b2c

**How it showed.** Two 24-bit WAVs with sizes of 0xFFFFFFFF were joined. Under half of the seconds came out right.

**Cause.** The next WAV was sought only at the stated size.

**Fix.** It is sought everywhere, and no size is read.

**Cost.** Each WAV is read twice.

**Test.** `tests/offline/test_odd_headers.py`

**Rerun.** See [following a device](../following.md).
