# B13, A3: In a jam, live frames are on no disk but the gateway's

State: fixed

Found by: the review of 0b20f5c, in its part on saving, and in its check of the promises.

**How it showed.** In a jam of 450 kbps, 666 of 1,396 frames had no two keepers for over 1 s. If the gateway then lost its disk they never reached the
archive, and history had `damaged` gaps. Their moments were fetched again, and no saved frame was lost.

**Cause.** A frame went to the archive only after two keepers had synced it, so the wire waited for the radio. So did a rescued frame.

**Fix.** A frame that has lacked two keepers for 0.35 s is stored early, without a `saved`, just as a frontier passes it. The archive has decoded audio, which no keeper can be given, so the
segment also has the frame's signed record, its original. `Segment.redacted` erases both at once. A successor's scrubber finds such segments by their labels,
and hands the originals to `Rescue`, so `saved` is said in the end. Summaries are still of saved frames only, since resuming reads them as what clients were told.
Sending late frames to keepers before clients was tried first. It doubled the delay in a jam. What a gateway can still take along is [X57](X57-live-frames-with-no-copy.md).

**Test.** `tests/gateway/test_storing_early.py`, `tests/gateway/test_saving.py::test_a_gateway_that_loses_its_disk_in_a_jam_takes_only_its_last_second_of_frames_along`
and `::test_frames_that_a_gateway_publishes_after_it_has_been_cut_off_outlive_its_disk`.

**Cost.** Two new fields in a segment. Such a frame is stored twice, and its original once. [C7](C7-A6-frames-wait-for-the-lease.md) has the figures.
