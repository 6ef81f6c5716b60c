# Q603: One lost datagram held a stream's `saved` back for a second

State: fixed

Found by: a sweep of seeds. After a pause of the gateway, at 10% loss, a `saved` took 1.27 and 1.56 s in two rooms of eight, and under 0.9 s in the rest.

**Cause.** Late frames go to the keepers at once, and put the repair budget in debt. A frame that had been stored early counted as safe, so its repeat waited until that debt was paid.
The first guess was wrong: urgent repeats do not wait for the budget's timer, since they leave with the next slot's frames.

**Fix.** The first repeat of a frame that is under a second old does not wait, unless the channel has a queue. Those two rooms now take 0.70 and 0.73 s.

The same rule mends another sweep's find. With syncs of 15 s, such a frame queued for 25 s behind others that only waited for the disks, and half the rooms took a fourth sync to save everything.
That had a second cause: a keeper reported a slow sync's older frames only once. It now does so twice.

**Test.** `tests/gateway/test_slow_keepers.py`, and `tests/gateway/test_outages.py::test_frames_that_the_keepers_miss_while_the_gateway_catches_up_are_sent_again_within_a_second`.
