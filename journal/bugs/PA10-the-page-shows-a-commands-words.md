# PA10: The page refuses an export in a command's words

State: open

Found by: a tester of the pages, in a browser

**How it showed.** With a doubt open, Export showed a command, stream ids and UTC times. Once that was six lines long, and covered the buttons Keep and Erase.

**Cause.** The page shows the API's refusal as it is.

**Left to try.** Let the page say in its own words that the doubts below need a decision.

**Test.** `tests/proxy/test_open_bugs_of_pages.py::test_the_page_refuses_an_export_with_a_doubt_in_its_own_words` is an expected failure.
