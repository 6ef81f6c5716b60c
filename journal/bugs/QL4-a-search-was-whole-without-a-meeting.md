# QL4: A search was whole without a meeting that was still being saved

State: fixed

Found by: a tester of the clients and connectors.

**How it showed.** The gateway died before anybody had spoken, and was away at the close. `meeting search` printed nothing and exited with 0, while the transcript said `saving`. Later the same search found the meeting.

**Cause.** A meeting with no talkers yet was taken for one with no sound.

**Fix.** The index counts a closed meeting as owed for as long as it is saving, as its transcript does.

**Cost.** While a gateway is away with a meeting unsaved, no search of that room is whole.

**Test.** `tests/proxy/test_searches_that_are_not_whole.py::test_a_meeting_with_no_talker_yet_is_owed_to_a_search_until_it_is_saved`.
