# UC2: An erasure's preview said that nothing would be withheld

State: fixed

Found by: a tester of the clients

**How it showed.** One of Ada's lines was given to Ben. The preview of her erasure counted it in `own_s`, with `withheld_s: 0`. The erasure then withheld the meeting.

**Cause.** The fix of [PG1](PG1-a-line-that-was-given-away.md) reached the search, and not the preview.

**Fix.** Such lines count in `withheld_s`, and not in `own_s` or `others_s`. `moments` still has them, as it has the guessed ones.

**Cost.** None.

**Test.** `tests/proxy/test_named_streams.py::test_a_line_that_staff_gave_to_another_outlasts_the_erasure_of_its_streams_talker`
