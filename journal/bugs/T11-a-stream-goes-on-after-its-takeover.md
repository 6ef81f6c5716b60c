# T11: In a split room, a stream goes on after its takeover

State: open

**How it showed.** The audit's `order_takeover` said "which went on" in 11 of 19 stubbed rooms with a split. In one, on real processes, a stream had 238 frames past
its `from_seq`, and was then taken over a second time. [docs/api.md](../../docs/api.md#takeovers) had promised that history gains only a stream's last frames after a takeover.

**Cause.** A standby cannot tell a dead leader from one that it cannot hear, nor stop it. Both publish and save, and since I1's fix clients are sent both.
In every split that we played the standby knew its doubt: its successor had no frames, and the talker went on under a plain link. So no takeover itself repeated over 1 s.

**Fix.** None has been built. Hiding those frames was I1, which is worse. `Stitcher` gives each moment once; a client of your own, and `Client.frames` of an older version, hears the split twice.
Left to try: a standby in doubt makes only the plain link at first, and the takeover once the archive shows where the earlier stream stopped. That stream would have no `end` until then.

**Test.** `tests/gateway/test_split_rooms.py::test_a_stream_that_is_taken_over_in_a_split_gets_no_more_frames`, an expected failure.

**Cost.** None.
