# RX3: A word list did nothing in Chinese, Japanese or Korean

State: fixed

Found by: trying other people's reports on f19b7a90

**How it showed.** 0 of 4 near misses were respelt.

**Cause.** Entries were matched against at most four words, and each ideograph or kana is one.

**Fix.** Such entries, and Thai, Lao, Khmer, Burmese and Tibetan ones, are matched letter by letter. The sound still decides.

**Test.** `tests/client/test_other_scripts.py`, with a stand-in for that judgement. No real speech was tried.

**Cost.** None.
