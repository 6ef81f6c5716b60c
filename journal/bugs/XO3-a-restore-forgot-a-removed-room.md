# XO3: A restore forgot a room that had been removed

State: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** The stores were restored on empty servers. A room that was no longer listed had 260 frames in them, which no command reached, and which never expired.

**Cause.** A server knew its rooms only from its list and from NATS's folders.

**Fix.** It also lists its store's rooms, [once a minute](YP1-a-store-took-other-folders-for-rooms.md).

**Cost.** That listing.

**Test.** `tests/archive/test_dropped_rooms.py::test_it_is_restored_from_a_backup_of_the_stores`
