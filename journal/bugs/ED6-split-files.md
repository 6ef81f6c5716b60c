# ED6: Devices that split their files gave false talkers

State: fixed

Found by: a tester of phones and files, at 7da82d50

Also: WK45

**How it showed.** With files of 3 or 10 s there were four or five files for three talkers.

**Cause.** Each file was placed by itself, and one of under 2 s was dropped.

**Fix.** Short files whose names count up are decoded as one. A seam stands only if the joined sound matches the other devices' on both sides of it (`offline/series.py`).

**Cost.** They are decoded and placed twice or more. `separation.json` lists them under the first one's name. A last file of under 2 s that matches nothing is still left out, with a line.

**Test.** `tests/offline/test_odd_recorders.py`

**Rerun.** See [following a device](../following.md).
