# N200: A takeover with no frames was forgotten, and the stream was taken over a second time

State: fixed

Found by: the independent check of the promises, with seed 880001.

**How it showed.** With the archive away, a gateway took over in doubt, a dozen streams ended, and it restarted. The link that clients had been told was in no history, and the next gateway took the same stream over at another `from_seq`. No sound was lost.

**Cause.** A link is kept in its stream's first frame, and a successor in doubt has none. So it was only in the gateway's memory and in its announcement, from which later streams pushed it.

**Fix.** The record of such a stream's `end` has the link, so the journal and the keepers hold it until the archive does.

**Test.** `tests/gateway/test_split_rooms.py::test_a_takeover_with_no_frames_outlives_its_gateway_and_its_announcements_while_the_archive_is_away`.

**Cost.** None.
