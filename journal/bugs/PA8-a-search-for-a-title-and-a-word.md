# PA8: A search for a word of the title and a spoken word finds nothing

State: open

Found by: a tester of the pages, in a browser

**How it showed.** Each word alone found the meeting. Together they found nothing.

**Cause.** All the words must be in the title, or all in the speech.

**Left to try.** Look in the speech only for the words that the title lacks.

**Test.** `tests/proxy/test_open_bugs_of_pages.py::test_a_search_for_a_word_of_the_title_and_a_spoken_one_finds_the_meeting` is an expected failure.
