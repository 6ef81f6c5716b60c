# N21: The room's page showed words that may be anybody's under a talker's name

State: fixed

Found by: a tester of the pages and the API.

**How it showed.** In Chromium, after an outage of 15 s, four such lines stood in two named talkers' lanes.

**Cause.** The fix of H1 reached the phone's page and the transcript, and missed this page.

**Fix.** A lane leaves such lines out.

**Test.** `tests/proxy/test_pages_under_faults.py::test_a_talkers_lane_shows_no_words_that_may_be_anybodys`.

**Cost.** The technician's page lacks those words. The captions' page and the transcript have them.
