# B8: Keepers let go of frames as soon as the archive was back

State: fixed

Found by: the review of 0b20f5c, in its part on saving.

**How it showed.** The archive was away for 220 s. Eight seconds after its return it lost its last 20 s, and the gateway
restarted. No node was touched, and 727 saved frames were lost.

**Cause.** The three minutes were counted from when a frame was emitted, not from when it was saved.

**Fix.** Each log counts from when it learns that the archive has all of a file, and begins again if the file is offered
again. A log that is nine tenths full does not wait, since it would soon refuse new frames.

**Test.**
`tests/gateway/test_holding.py::test_keepers_hold_a_frame_for_three_minutes_after_it_is_saved_however_old_it_is_by_then`,
`tests/node/test_keeper.py::test_a_frame_that_the_archive_has_lost_and_been_given_again_is_held_for_the_whole_time_again`

**Cost.** Logs stay fuller for three minutes after an outage or a takeover. Not measured.
