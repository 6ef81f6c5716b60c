# SK1: While every node's disk was slow, saving could stop altogether

State: fixed

Found by: a seeded test, when the gateway's timing changed.

**How it showed.** Every sync took 6 s. In one of 24 rooms at 8fe20517, frames got no `saved` for the 40 s that were watched, where 12 s is usual. Live frames went on.

**Cause.** Such keepers say that they accept no writes. One refused frame then made the gateway put all in order, in a queue that follows the main one. When the keepers came back, newer frames kept the main queue full, so the oldest were never sent, and every later `saved` waited behind them.
Also, only 96 frames were under way at once. With a sync of 6 s that is 16 a second, and two streams make 31.

**Fix.** When keepers have room again, the crowded-out frames join the main queue. That alone gave 27 s in two rooms. Frames that only wait for a sync now leave room for others, up to 400, and three rooms that had failed took under 10 s.

**Test.** `tests/gateway/test_slow_keepers.py::test_frames_are_saved_within_three_syncs_while_every_nodes_disk_is_slow`.
