# M10: `settle --erase` destroyed more than the person had decided

State: fixed

Found by: [an attack on the fixes](../attacks.md#destroying-saved-sound) of erasing and expiry.

**How it showed.** A restored meeting's one doubt held the rest of it and all of the next meeting, and `--erase` took both. Under a wrong date,
repeating `--erase` for one stream deleted the whole meeting.

**Cause.** A verdict named nothing. It decided all doubts, of which only the first was shown, and the expiry if none was left.

**Fix.** Each doubt is listed with an id, which is a hash of what it would destroy, and `--erase` takes only those that it names. A span in
doubt is cut wherever the room had no stream, by the times of the frames themselves, and however many cuts that makes.

**Test.** `tests/proxy/test_destroying.py::test_a_verdict_on_the_rest_of_a_restored_meeting_spares_the_next_meeting`,
`tests/proxy/test_destroying.py::test_a_verdict_on_the_rest_of_a_restored_meeting_spares_one_that_followed_at_once`,
`tests/proxy/test_destroying.py::test_a_verdict_that_is_repeated_does_not_decide_the_meetings_expiry`.

**Cost.** A meeting has the field `doubts`, and a verdict to erase must name them. Vetting a span reads about two segments of each stream in it.
