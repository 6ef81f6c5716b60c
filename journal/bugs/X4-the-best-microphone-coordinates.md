# X4: A fallback is far below the best microphone

State: open

**How it showed.** In [the check of seed 850001](../promise-checks.md), 35 of 417 seconds of fallback were over 6 dB below the best living microphone, and the worst 12.7 dB.
[G1](G1-A10-where-the-talker-was.md) mended only those that are fetched long after. In the same rooms on virtual time, 0b20f5c has 16 such seconds of 200, and 3d6d4c4 has 7 of 197.

**Cause.** In 12 of the 35, a talker's best microphone had become the coordinator. `Coordinator._situation` leaves that node out of every group while others can be had, since
tracking delays its signal. So the talker was 6 to 9 dB down for most of the run's last 80 s. Another 11 were in a jam, where the gateway takes the best node that it has heard, and
some of those groups had the second-best node as their reference. The other 12 were not traced.

**Fix.** One was tried, and not kept: a coordinator that is 3 dB better than any other node joins that talker's group, but heads none. The test then passes.
But in a room of 60 nodes tracking took 37 to 46 ms of every fourth slot on a busy machine, and a head has 102 ms for its signals and their repair. What that
costs in late frames does not show on virtual time, and was not measured. The gateway's ranking does name the coordinator, but a fallback stays on the
stream's reference where it can, since a change is a splice. Next: a coordinator that is clearly some talker's best microphone hands its role over.

**Test.** The second case of `tests/node/test_coordinator.py::test_a_talkers_nearest_microphone_is_in_their_group_whoever_coordinates` is an expected failure. It shows only the first cause.

**Cost.** None yet.
