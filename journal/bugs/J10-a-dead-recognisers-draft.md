# J10: A dead recogniser's draft stayed on every screen

State: fixed

Found by: the review of 0b20f5c, in its part on outputs.

**How it showed.** Half a sentence stayed under the captions until the meeting ended.

**Cause.** Only the recogniser that wrote a draft could finish it.

**Fix.** However a recogniser ends, its drafts are finished as they stand.

**Test.** `tests/proxy/test_attendee.py::test_the_draft_of_a_recogniser_that_died_is_finished_as_it_stands`

**Cost.** Such a line may end in mid-sentence.
