# O154: A token's limit on history left a hole with no `gap`

State: fixed

Found by: a reading of the live API, and then a test.

**How it showed.** A client with an `audio` token left in one meeting and resumed in the next. It got the `saved` and the `end` of its stream, but neither the last frames nor a `gap`. That breaks P7 and P50.

**Cause.** The frames that a token may not have were dropped after the feed, and nothing stood for them.

**Fix.** A `gap` with the new field `withheld` stands for those frames and their `saved`. Its `why` is `expired`, since older clients can read no new value.

**Test.** `tests/proxy/test_access.py::test_a_listener_who_resumes_in_the_next_meeting_gets_a_gap_for_the_rest_of_the_last`.

**Cost.** **API:** a `gap` has one more field.
