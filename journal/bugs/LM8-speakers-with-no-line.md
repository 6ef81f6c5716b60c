# LM8: An export listed speakers who had said nothing

State: fixed

Found by: a meeting of half an hour at f19b7a90

**How it showed.** Six people gave eight WAVs, and the document listed two speakers with no line.

**Cause.** Every stream that no link joins was a person.

**Fix.** In the client's folder, the sound of a talker who has only a number and no word goes to `Someone.wav`, unless the transcript is empty or lacks something. Why the two streams began belongs to [H2](H2-A12-a-link-was-never-told.md).

**Test.** `tests/archive/test_deliverable.py::test_a_numbered_talker_who_said_no_word_is_not_given_to_the_client_as_a_speaker`

**Cost.** None.
