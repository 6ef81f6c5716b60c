# O223: In a jam, frames waited up to 0.4 s for the lease though the archive answered

State: fixed

Found by: [C7](C7-A6-frames-wait-for-the-lease.md)'s test of a jam, which failed when a draft added a byte to some messages. At b58c6861 it was then played with ten seeds, and four waited over 0.28 s.

**How it showed.** On a channel of 300 kbps, a frame that the gateway had chosen waited 0.39 s before it left.

**Cause.** In a jam signals come in bursts, which use up a stream's window. The next announcement waited for the round trip's timeout, and went to the archive only if the keepers had missed the one before.

**Fix.** While the channel is congested, a live stream's frame waits for the lease and the archive answers, the gateway announces every 90 ms, and tells the archive each time.
Those ten seeds now wait at most 0.21 s, and eight of them under 0.1 s.

**Test.** `tests/gateway/test_lease.py::test_a_burst_of_frames_in_a_jam_does_not_wait_for_the_keepers_answers_to_get_through`.

**Cost.** More announcements on a jammed channel, and more requests to the archive, while a frame waits. Neither was measured.
