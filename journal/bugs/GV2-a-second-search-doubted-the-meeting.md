# GV2: A second proxy's search withheld the rest of the meeting

State: fixed

Found by: a tester of the fixes of speech, and its developer, once each on real processes.

**How it showed.** With two proxies and no fault, all that followed the erased talker's first word was in doubt.

**Cause.** From reading: the slower proxy read the archive after the other's erasure, and took the talker's missing stream for one that was never saved.

**Fix.** A search is dropped if the archive shows, at its end, that another has finished meanwhile.

**Test.** `tests/proxy/test_erasing_remarks.py::test_a_search_that_another_proxys_has_overtaken_doubts_nothing`. The race is too rare for a rerun to show much.

**Cost.** One more reading of the orders for each search.
