# S56: A page deleted another meeting than the one that it showed

State: fixed

Found by: [an attack on what no review had looked at](../attacks.md#what-no-review-had-looked-at).

**How it showed.** At `/transcript#room=aspen&id=latest`, after another meeting had been held, "Delete Board for good?" deleted that later one. No page makes such a link, but the API's guide suggests the id.

**Cause.** Each order went to the address as it was typed.

**Fix.** Once the page has a meeting, it names that by its id.

**Test.** `tests/proxy/test_staff_pages.py::test_the_page_of_the_latest_meeting_deletes_the_one_that_it_shows`.

**Cost.** None.
