# PA7: The page does not say that an open meeting's export is partial

State: open

Found by: a tester of the pages, in a browser

**How it showed.** Only the export's MISSING.txt said so.

**Cause.** The page offers the same export whatever the meeting's state.

**Left to try.** Say so before the download.

**Test.** `tests/proxy/test_open_bugs_of_pages.py::test_the_page_says_that_an_open_meetings_export_is_partial` is an expected failure.
