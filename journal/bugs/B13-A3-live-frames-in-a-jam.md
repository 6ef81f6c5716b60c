# B13, A3: In a jam, live frames are on no disk but the gateway's

State: open

**How it showed.** In a jam of 450 kbps, 666 of 1,396 frames had no two keepers for over 1 s. If the gateway then loses its disk they never reach the
archive, and history has `damaged` gaps. Their moments are fetched again, and no saved frame is lost.

**Cause.** A frame goes to the archive only after two keepers have synced it, so the wire waits for the radio.

**Fix.** Tried: late frames go to keepers before clients. Nothing is then exposed, but the delay in a jam doubles, so it was not kept. Left to try,
and not yet built: store a frame that has waited 0.5 s in the archive without its `saved`. That alone is not enough. The archive has decoded audio,
which no keeper can be given, so a successor could never say `saved`, and frames that are now excused would become `saved_never_said`. The segment
must also hold the frame's signed record, within the frame so that an erasure takes both. The scrubber's survey can then hand unsettled records to
`Rescue`, as a keeper's offer does. Every reader of history must strip that record, and take a frame that is stored twice.

**Test.** The expected failures `tests/gateway/test_saving.py::test_a_gateway_that_loses_its_disk_in_a_jam_takes_only_its_last_second_of_frames_along`
and `::test_frames_that_a_gateway_publishes_after_it_has_been_cut_off_outlive_its_disk`.

**Cost.** None so far. The fix would change the format of segments.
