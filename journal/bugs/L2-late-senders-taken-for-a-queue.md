# L2: A room stayed at congestion level 5 after an overload

State: partly fixed

**How it showed.** A real room stayed there for 380 s, with every frame degraded. That failed `tests/field/test_venue.py::test_piped_sound_becomes_saved_frames`. The log line `congestion` also wrote its number over the field `level`.

**Cause.** Any delay over 45 ms was taken for a queue, and a level was left only once that had gone. Senders that stay 55 ms late, as by a wrong clock or slipped sound, reproduce it for good. That this was the real room's cause is not proved. A time limit alone would not do: each try would meet the same delay, and go back.

**Fix.** A delay that has stood within 10 ms for 12 s, in all of which under a tenth of the signals were lost, is no longer counted. It counts again as soon as signals are dropped, or the delay grows with the load. A first try, which looked only at the moment's loss, took a real jam of 450 kbps for late senders, and more than doubled its late frames. The log's field is `congestion_level`.

**Test.** `tests/protocol/test_rate_control.py::test_senders_that_stay_late_on_a_clear_channel_do_not_keep_the_room_degraded`, `tests/node/test_coordinator.py::test_the_log_line_of_a_change_of_congestion_keeps_its_own_level`. `tests/protocol/test_rate_control.py::test_senders_that_stay_late_on_a_lossy_channel_do_not_keep_the_room_degraded` is expected to fail.

**Cost.** A full queue that holds steady and drops no signal would be mistaken for late senders. Late senders on a radio that also loses 6% or more are still taken for a jam, until either ends: the measured share keeps crossing a tenth. A memory eight times as long mended that at up to 8%. It was not kept, since it would need longer than the 12 s to notice a real jam's drops.
