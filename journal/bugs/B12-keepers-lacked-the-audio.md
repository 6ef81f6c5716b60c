# B12: Behind a delay, a frame took over 1 s to reach two keepers

State: fixed

Found by: the review of 0b20f5c, in its part on saving.

**How it showed.** With a delay of 40 ms and a dead head, frames that the keepers had not overheard were on two disks only after 1.14 to 1.25 s.

**Cause.** That delay counts as congestion, in which only every fourth transmission has the audio.

**Fix.** When two keepers acknowledge a datagram without one of its frames, the frame is sent whole at once. A jam, and the death of a whole group,
can still hold frames up for longer: see B13.

**Later** it came back with 1 seed in 20, at up to 1.23 s. An ack was read only for the newest datagram, and the frames were in an earlier one of a burst.
Now a keeper that names any frame of a datagram is known to have heard all of it. The worst of those 20 seeds takes 0.70 s.

**Test.** `tests/gateway/test_saving.py::test_behind_a_delay_of_40_ms_every_frame_is_on_two_keepers_within_a_second`

**Cost.** Those frames' audio goes out sooner, also in a jam. Not measured.
