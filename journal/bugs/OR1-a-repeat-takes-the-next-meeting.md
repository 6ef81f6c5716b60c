# OR1, OR5: A repeated request acted on the next meeting, or the next link

State: fixed

Found by: a tester of repeated requests and links, on real processes

**How it showed.** A repeat of a deletion, an erasure or a change of `latest` destroyed the next meeting (OR1). A repeated revocation ended the new
poster (OR5).

**Cause.** The alias was resolved first, and the key looked for only in that meeting. A deletion dropped the keys, and room links had none.

**Fix.** `MeetingApi.bind` looks for the key first, in all of the room's documents. Keys outlast a deletion.

**Cost.** A proxy keeps every key of a room in memory.

**Test.** `tests/life/test_told.py::test_a_request_that_comes_again_never_reaches_the_next_meeting`.
`tests/proxy/test_lasting_links.py::test_a_revocation_that_comes_again_spares_the_rooms_next_link`.
