# C17: A node drops sound that has waited over 30 s for room time

State: open

Found by: the review of 0b20f5c, in its part on order, by reading. It had no id then.

**How it showed.** [docs/protocol-live.md](../../docs/protocol-live.md#what-cannot-be-survived) listed it among what cannot be survived, with no reason why no system could.
If only that node recorded a moment, the moment is `lost`, though a living node recorded it (P23, P41). It was shown on a node's buffer alone, and no whole room was played.

**Cause.** No slot can name sound that has no room time. `CaptureBuffer` holds 30 s of it in memory, and drops what is older.

**Fix.** None was tried. A fix is left to try: spool such sound by its sample numbers, for the 45 minutes that other sound is kept, and cut it once room time is known.

**Test.** `tests/node/test_capture_gaps.py::test_sound_is_kept_for_as_long_as_its_node_has_no_room_time`, whose longer case is an expected failure.

**Cost.** None.
