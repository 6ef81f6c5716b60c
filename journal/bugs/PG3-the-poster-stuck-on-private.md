# PG3: A poster's page stuck on a private meeting

State: fixed

Found by: a tester of the pages, at 7da82d50

**How it showed.** "This meeting is private" stayed after a public meeting had opened.

**Cause.** The page never asked again after a refusal.

**Fix.** It goes on asking after a 409.

**Cost.** Two requests every few seconds from each waiting phone.

**Test.** `tests/proxy/test_searching_and_waiting_pages.py::test_a_posters_page_shows_captions_again_after_a_private_meeting`, in Chromium, with scripted answers.
