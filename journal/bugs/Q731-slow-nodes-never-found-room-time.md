# Q731: Slow nodes never found room time

State: fixed

Found by: a run of 57 slow nodes on Wi-Fi, as real processes.

**How it showed.** Only 24 stations had room time at the first sound, and 12 nodes had none after a minute. A node without it gives no audio.

**Cause.** A node counted its round trip from the start of the step in which it asked. A slow node's step is longer than the 6 ms of doubt that a trip may leave.

**Fix.** A question is timed as it leaves, like a beacon. In the same scenario all 61 stations then had room time before the first sound.

**Test.** `tests/protocol/test_timekeeper.py::test_a_node_whose_steps_are_slower_than_a_round_trip_finds_room_time`.
