# PA9: Merging two named talkers drops one name, with no word

State: open

Found by: a tester of the pages, in a browser

**How it showed.** The dialog did not say which name stays.

**Cause.** A talker has one name, and the dialog names both alike.

**Left to try.** Say which name stays.

**Test.** `tests/proxy/test_open_bugs_of_pages.py::test_the_dialog_for_merging_two_named_talkers_speaks_of_their_names` is an expected failure.
