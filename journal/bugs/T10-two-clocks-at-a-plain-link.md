# T10: Stitched readers lose up to 0.2 s at a plain link between gateways whose clocks differ

State: partly fixed

**How it showed.** In a split room the standby's machine was 0.18 s behind the leader's. The stitcher dropped three frames of sound that it had not given.
Raw events, the archive and an export's file for each stream have them. With the standby ahead, as much was lost where the earlier gateway filled in after it.

**Cause.** Since [I7](I7-hopping-between-two-gateways.md), the stitcher tells what a plain link repeats by `captured_at`. A gateway keeps its own clock if that is within 0.2 s of the room's,
and its stream slews to that clock after its first frame. So after a long repeat, the two streams date one moment differently.

**Fix.** The stitcher measures that slew against the stream's count of frames, and drops a frame only if its moment has been given by both clocks. `Forks` and `OneTalker` allow for it too.
Of 600 random orders of two streams, with clocks up to 0.2 s apart, 24 lost frames before and none does now.

It stays open where no slew can be seen: the reader joined, or the export begins, late in the repeat, or the successor began the stream by its own clock. No reader can tell that from
a true repeat, and a fixed margin would repeat 0.2 s at every plain link. Machines that agree within 32 ms, as under NTP, are not affected. Undoing I7's fix would repeat whole splits, which is worse.
It is also open where the successor's clock is ahead and it fills a hole in the earlier stream: the hole's last 0.2 s at most are dropped, though the slew has been seen.
Left to try: to allow for the slew at both edges of a hole; or a gateway takes the room's time for any difference over half a frame. That needs a finer witness than the nodes, whose word is good to 0.3 s.

**Test.** `tests/gateway/test_split_rooms.py::test_listeners_lose_no_sound_at_a_plain_link_between_gateways_whose_clocks_differ`, and in `tests/test_stitching.py`
`test_a_plain_link_loses_nothing_and_repeats_little_whichever_gateways_clock_is_ahead` and the test after it.
`test_a_reader_that_begins_late_in_a_repeat_loses_nothing_to_a_successors_slower_clock` and the test after it are expected failures.

**Cost.** Drift looks like slew, so up to 0.25 s may come twice where a long stream meets another gateway's. Where clocks differ, a mixdown has both streams for that long. The stitcher's speed was not measured.
