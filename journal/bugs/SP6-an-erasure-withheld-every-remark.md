# SP6: An erasure withheld every nameless remark, and spared short talkers

State: fixed

Also: WK16

Found by: a second reader, on real processes. WK16 was found by a reader of the promises.

**How it showed.** After any erasure, all nameless remarks, about 100 an hour, were withheld and blocked the export. The preview did not say so, and history called them `deleted`. WK16: a remark of under 2 s that had become a talker of its own was not doubted at all.

**Cause.** Nobody had judged their voices.

**Fix.** The search does ([the decision](../erasing-remarks.md)). It doubts only those from the erased talker's place, or whose voice may be theirs, or that have their name. The preview lists them, and their gaps are `unsure`.

**Test.** `tests/proxy/test_erasing_remarks.py`, and `test_erasing_namesakes.py` beside it.

**Cost.** About a quarter of the others' remarks are still put to a person. A remark that the talker made from a new seat can be cleared wrongly.
