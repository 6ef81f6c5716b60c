# N22: Erased words stayed on the room's page if its captions had been switched off

State: fixed

Found by: a tester of the pages and the API.

**How it showed.** In Chromium, **Captions** was switched off and both talkers were erased. Their last words stayed in their lanes. That breaks P66.

**Cause.** The button closed the feed through which an erasure comes, and left the words.

**Fix.** It clears the lanes.

**Test.** `tests/proxy/test_pages_under_faults.py::test_no_words_stay_in_a_lane_once_its_captions_are_switched_off`.

**Cost.** None.
