# WD1: A guest's export had the room track, with every aside

State: fixed

Found by: a reader of the documents

**How it showed.** Every export had `room.flac`, also a guest's and with `--streams-only`. It has what is in no transcript, so staff who had read that
never met it. Nothing turned it off.

**Cause.** The room track was added to the export, and not to the decision of who may have what.

**Fix.** `access/room_track.py` decides. Staff get it in a full export, and with the streams alone only if they ask. A guest gets it only if the link
was made with it. That choice is a note in the meeting. A new claim in the token would have changed the keys by which two versions know a repeated request.

**Test.** `tests/proxy/test_sharing_the_room_track.py`, also in Chromium, and `tests/gateway/test_room_track.py`.

**Cost.** A program that read `room.flac` from `files=streams` must add `room_track=on`. Links from before get none. A proxy of version 0.5.0 still gives it to all.
