# N26: After a takeover, a deleted stream's words stayed in the captions

State: fixed

Found by: a tester of the pages and the API.

**How it showed.** With real processes, the gateway restarted, and both live streams were then deleted with `archive delete --stream`. All seven of their lines stayed, also for a new reader. That breaks P66.

**Cause.** A caption has the stitched id, which is the stream's from before the takeover. A tombstone names the later one.

**Fix.** They are compared by their plan ids. A transcript is held only against the tombstones that came after it was begun, since it has no sound of the others.

**Test.** `tests/proxy/test_attendee.py::test_a_deleted_streams_words_go_though_they_have_its_id_from_before_a_takeover`.

**Cost.** The same talker's lines from the other side of the takeover leave the captions too, if the tombstone's span has them. So they do a transcript that is open, until it is made again.
