# T10: Stitched readers lose up to 0.2 s at a plain link between gateways whose clocks differ

State: open

**How it showed.** In a split room the standby's machine was 0.18 s behind the leader's. The stitcher dropped three frames of sound that it had not given.
Raw events, the archive and an export's file for each stream have them.

**Cause.** Since [I7](I7-hopping-between-two-gateways.md), the stitcher tells what a plain link repeats by `captured_at`. A gateway keeps its own clock if that is within 0.2 s of the room's,
and its stream slews to that clock after its first frame. So after a long repeat, the two streams date one moment differently.

**Fix.** None has been built. Machines that agree within 32 ms, as under NTP, are not affected. Undoing I7's fix would repeat whole splits, which is worse.
Left to try: count a repeating stream's time from its first frame, in the stitcher, `OneTalker` and the mixdown alike; or have a gateway take the room's time for any difference over half a frame.

**Test.** `tests/gateway/test_split_rooms.py::test_listeners_lose_no_sound_at_a_plain_link_between_gateways_whose_clocks_differ`, an expected failure.

**Cost.** None.
