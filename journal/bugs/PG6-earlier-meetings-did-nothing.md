# PG6: The button for earlier meetings did nothing

State: fixed

Found by: a tester of the pages, at 7da82d50

**How it showed.** A search with over ten meetings could not list the rest.

**Cause.** The button had no handler.

**Fix.** It has one.

**Cost.** None.

**Test.** `tests/proxy/test_searching_and_waiting_pages.py::test_earlier_meetings_are_listed_at_a_press`, in Chromium, with scripted answers.
