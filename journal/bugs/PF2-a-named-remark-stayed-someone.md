# PF2: A named remark stayed Someone, and could not be heard

State: fixed

Found by: a review of the pages at f19b7a90, in Chromium

**How it showed.** Hear said that a remark had no line. After naming or merging it, its line was still under Someone, on the page and in the export.

**Cause.** No head judges a remark, so its line may be anybody's, and such a line had no speaker whatever staff said of its stream.

**Fix.** A remark's line is its stream's once that has a talker (`Script.attributed`), unless staff have corrected the line's talker. The page shows each remark's number and time, and plays one with no words from its start.

**Test.** `tests/proxy/test_pages_after_an_erasure.py`

**Cost.** Live captions still show it under Someone. A long nameless stream of a jam goes to one name whole, as its sound already did.
