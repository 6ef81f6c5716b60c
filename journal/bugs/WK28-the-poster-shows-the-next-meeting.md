# WK28: Whoever had scanned a room's poster read every later meeting

State: fixed

Found by: a reader of the journal and the documents, and then shown on real processes

**How it showed.** One client's attendee read the next client's title and captions.

**Cause.** A meeting was on all the room's links unless it was private.

**Fix.** It is on the poster only if somebody chooses that for it.

**Cost.** Staff must tick a box, or give `--poster`.

**Test.** `tests/proxy/test_lasting_links.py::test_a_rooms_link_outlasts_meetings_and_proxies_shows_no_private_one_and_is_revoked_alone`.

**Rerun at 172e52c4.** With the tester's script unchanged, the poster got 409.
