# QO4: After a restore, a new room vouched for revoked tokens

State: fixed

Found by: a tester of the operator's tools.

**How it showed.** A restored venue had a room that was added after the backup. Revoked owners' tokens listed the meetings and made tokens until the old room's orders were read: for 83 s and 102 s, with a slow store.

**Cause.** `Meetings.knows_the_past` was true if any room had read its store. An empty one is read at once.

**Fix.** Nothing tells which room is new: its mover declares its store as soon as it has one order. So old tokens wait while any room awaits its store, or has yet to get the archive's answer. One room's word still does for a room that has asked the archive in vain, as when the archive is away or does not have that room.

**Cost.** After a proxy's start, older tokens get 503 until the store of every room with new servers has been read. That includes a room that was added while the store was away. The venue's secret, mutes and closes do not wait.

**Test.** `tests/proxy/test_without_the_archive.py::test_a_new_room_vouches_for_old_tokens_only_if_the_archive_has_nothing_to_say_of_another`.
