# TR7: A search depended on some accents and capitals

State: fixed

Found by: a tester of transcripts, at 7da82d50

**How it showed.** "lukasz" did not find Łukasz, nor "YILDIZ" Yıldız, nor Arabic or Hebrew without their vowel marks.

**Cause.** `folded` took away only the accents that Unicode decomposes.

**Fix.** It has a table of the others, as has the page. The index is made anew.

**Cost.** The index is rebuilt once.

**Test.** `tests/proxy/test_searching_and_waiting_pages.py`

**Rerun.** The tester's script was not run again. The test has its pairs.
