# C17: A node drops sound that has waited over 30 s for room time

State: fixed

Found by: the review of 0b20f5c, in its part on order, by reading. It had no id then.

**How it showed.** [docs/internals/live.md](../../docs/internals/live.md#what-cannot-be-survived) listed it among what cannot be survived, with no reason why no system could.
If only that node recorded a moment, the moment is `lost`, though a living node recorded it (P23, P41). It was shown on a node's buffer alone, and no whole room was played.

**Cause.** No slot can name sound that has no room time. `CaptureBuffer` held 30 s of it in memory, and dropped what was older.

**Fix.** What is older stays in memory by its sample numbers, for the 45 minutes that a spool keeps other sound, and is cut when a gateway asks for it. Erasures take it as any other.
It is not written to the disk: after a reboot, nothing could date it.

**Test.** `tests/node/test_capture_gaps.py::test_sound_is_kept_for_as_long_as_its_node_has_no_room_time`, and the one after it. No whole room was played.

**Cost.** 2 MB of memory for each minute without room time. Such sound is dated by a clock that was set only afterwards, so each ppm of its error moves sound from 17 minutes before by 1 ms.
