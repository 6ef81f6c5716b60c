# L2: A room stayed at congestion level 5 after an overload

State: fixed

Found by: the review of 0b20f5c, as a lead from its part on crashes.

**How it showed.** A real room stayed there for 380 s, with every frame degraded. That failed `tests/field/test_venue.py::test_piped_sound_becomes_saved_frames`. The log line `congestion` also wrote its number over the field `level`.

**Cause.** Any delay over 45 ms was taken for a queue, and a level was left only once that had gone. Senders that stay 55 ms late, as by a wrong clock or slipped sound, reproduce it for good. That this was the real room's cause is not proved. A time limit alone would not do: each try would meet the same delay, and go back.

**Fix.** A delay that has stood within 10 ms for 12 s is no longer counted, until it grows with the load. A full queue stands too, but drops signals: a first try, which looked only at the moment's loss, took a real jam of 450 kbps for late senders.
A lossy radio drops signals as well, so while they come late the coordinator has one repeated, twice a second. No clock can spoil that round trip. If it takes under 45 ms nothing queues, and loss does not count. The log's field is `congestion_level`.
A sender that was kept waiting for a processor now says for how long, so that is [no longer taken for a queue](../overload.md) even for those 12 s.

**A slow and lossy radio.** One whose own delay is over 45 ms, and which loses 8% or more, was still taken for the full queue that it looks like, since its round trips are slow too. A stubbed room with 60 ms and 15% was at level 5 after 70 s.
An attempt failed. It took a delay and a loss that had stood for 12 s for the radio's own, went down a level, and went back if the loss then grew. That room was then at level 0 for 33 s of 45.
But a real jam of 300 kbps was at level 4 for 15 s of 45, and not at 5, and two tests of jams failed. Jams are far likelier than such a radio, on which few frames can be on time anyway, so it was not kept.
A second attempt (bf4e3ee1, reverted) probed nothing. It allowed up to 25% of loss once a full room's signals had come with the same delay, which has then not answered to the load.
That passed the expected failure and every test of jams, and whole rooms in jams of 300 to 600 kbps stayed at level 5. But a stubbed room of 40 nodes with 100 ms and 8% was at level 5 in 16 of 25 looks over 50 s, and with 60 ms and 15% in 21.
Each time that it came down, its delay grew with the load, probably from requests for frames that are only slow, and it went back.

The third attempt works. While a delay stands at the last level, the coordinator has a node send eight signals at once, every 4 s. If six come within 9 ms the channel is wide, and the delay is the radio's own (`protocol/packet_train.py`).
Those two rooms of 40 nodes were at level 0 within 10 s, and stayed there. A jam of 250 kbps stays at level 5. A real radio was not tried. The trains take about 4 kbps in a steady jam.

**Test.** `test_a_radio_that_is_both_slow_and_lossy_does_not_keep_the_room_degraded`, `test_a_whole_room_tells_a_slow_radio_from_a_full_one` and these are in `tests/protocol/test_rate_control.py`: `test_senders_that_stay_late_on_a_clear_channel_do_not_keep_the_room_degraded`, the one after it, and `test_a_whole_room_finds_by_round_trips_that_its_lossy_radio_has_no_queue`.
`tests/node/test_coordinator.py::test_the_log_line_of_a_change_of_congestion_keeps_its_own_level`.

**Cost.** Up to 6 kbps while signals come late, with messages that older nodes answer too. A full queue that holds steady and drops no signal would be mistaken for late senders.
