# T10: Stitched readers lose up to 0.2 s at a plain link between gateways whose clocks differ

State: fixed

Found by: [an attack on the fixes](../attacks.md#resuming-stitching-and-exports) of resuming, stitching and exports.

**How it showed.** In a split room the standby's machine was 0.18 s behind the leader's. The stitcher dropped three frames of sound that it had not given.
Raw events, the archive and an export's file for each stream have them. With the standby ahead, as much was lost where the earlier gateway filled in after it.

**Cause.** Since [I7](I7-hopping-between-two-gateways.md), the stitcher tells what a plain link repeats by `captured_at`. A gateway keeps its own clock if that is within 0.2 s of the room's,
and its stream slews to that clock after its first frame. So after a long repeat, the two streams date one moment differently.

**Fix.** The stitcher measures that slew against the stream's count of frames, and drops a frame only if its moment has been given by both clocks. `Forks` and `OneTalker` allow for it too.
Of 600 random orders of two streams, with clocks up to 0.2 s apart, 24 lost frames before and none does now.

It allows for the slew at both edges of a hole, and a reader that missed a stream's start takes it to have slewed as far as any can.

A standby now takes its leader's time while a stream is open, if they are over 30 ms apart, so that both date a moment alike.

So does a successor that never stood by, before it leads.

It stays open where no two nodes remember the last leader's time, as when they have all rebooted since, and the successor begins a stream of the same talker by its own clock. Its frames then bear the same labels as those of a gateway with a right clock that began 0.2 s earlier, so no
reader can tell, and a fixed margin would repeat 0.2 s at every plain link. Nor can the gateway: all that links the two clocks is room time, which one stolen node can set ([D8](D8-two-crystals-confirm-room-time.md)). So no fix is possible there.
Machines that agree within 32 ms, as under NTP, are not affected. Undoing I7's fix would repeat whole splits, which is worse.

**Test.** `tests/gateway/test_split_rooms.py::test_a_standby_comes_to_date_sound_within_half_a_frame_of_its_leader` and the one after it,
`tests/gateway/test_split_rooms.py::test_listeners_lose_no_sound_at_a_plain_link_between_gateways_whose_clocks_differ`, and in `tests/test_stitching.py`
`test_a_plain_link_loses_nothing_and_repeats_little_whichever_gateways_clock_is_ahead` and the three after it.
`test_nothing_is_lost_to_a_successor_that_began_by_its_own_slower_clock` is an expected failure.

**Cost.** A standby starts afresh to set its clock: without NTP, every ten minutes at 50 ppm. A successor whose clock is over 30 ms out does so once, which delays its takeover by up to a second. Up to 0.25 s may come twice where two gateways' streams meet: after a long stream, since drift looks like slew, or for a reader that missed the later one's start.
Where clocks differ, a mixdown has both streams for that long. The stitcher's speed was not measured.

## After 0.4

The proof above shows that no gateway can know the error. But it does know that nothing has checked its clock. It now says so in its stream ids, whose count then begins with 0, and the stitcher doubts such a stream's dates by 0.25 s.
A field in the link would have changed the keepers' signed records, and such a stream may have no link. The id reaches every reader.

It costs up to 0.25 s that comes twice, where such a stream overlaps an earlier gateway's. The expected failure now passes with such an id, and `tests/gateway/test_power_cuts.py::test_a_streams_id_says_whether_its_gateways_clock_was_compared_with_the_last_ones` shows that gateways give it.
Streams that 0.4 stored have no such mark, so a reader could still lose 0.2 s of them.

## The last fix

The mark now names the good case. A count that begins with 90000 says that the clock was checked, and the stitcher doubts every other stream. An earlier gateway made such an id only after 90,000 streams beside its planned ones.
A letter would have read better, but older proxies would not have found the take in that id. An unchecked clock keeps its single 0, so that older clients still doubt it.

**Test.** `tests/test_stitching.py::test_nothing_is_lost_to_a_stored_successor_of_version_0_4_that_began_by_its_own_slower_clock`, unchanged.

**Cost.** Recordings of 0.4 and 0.4.1 can repeat 0.25 s where two gateways' streams overlap.

The mark was at first 00, which a client of 0.4.1 took for the old one. In a real room with restarts and a split, it gave 12 frames twice.
