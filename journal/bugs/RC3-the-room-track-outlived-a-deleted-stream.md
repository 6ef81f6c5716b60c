# RC3: After a takeover, `archive delete --stream` left the talker's voice in the room track

State: fixed

Also: OT1

Found by: a tester of the record and the orders, and as OT1 by a tester of the operator's tools.

**How it showed.** The command exited with 0, and `room.flac` had 2.5 to 3.2 s of the stream's end, or 21 s after an outage of the archive.

**Cause.** It erased the track only in the stream's own take. A successor files under its own take whatever its predecessor had not stored.

**Fix.** `erasing.deletion_of` names that span in every take that was recorded by the same order to listen. A take that begins only after the deletion is not named. Its gateway has the nodes erase that span, so it has only a moment in which to fetch any; that race was not tried.

**Test.** `tests/archive/test_deleting_a_stream.py`.
