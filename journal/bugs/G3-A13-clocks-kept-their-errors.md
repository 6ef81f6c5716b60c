# G3, A13: A clock kept its error for ever

State: partly fixed

Found by: the review of 0b20f5c, in its part on time, and in its check of the promises.

**How it showed.** A minute after 45 s of random faults, 15 rooms of 100 had clocks 2 to 4.4 ms apart, and audits had `order_jump` of up to 4.9 ms. A
gateway that had been cut off for 30 minutes stayed 62 ms ahead.

**Cause.** While it coasts, a follower takes any error for a change of the radio's delay, and nothing took that out again.

**Fix.** A follower that disagrees by 0.8 ms for a second asks for round trips, and slews the error away once one has met no queue. Over 3 ms it gives up its
time, unless its signal is in use: a step would then make a stream jump for certain, so up to 10 ms are slewed, in 10 s. After five minutes alone it finds room time afresh.
A node that joins a running room waits up to 4 s for a round trip that leaves under 1.6 ms of doubt, and only then accepts 6 ms. [The figures](../clocks.md) are of those 100 rooms.
**Open:** a node that boots in a longer spell of slow radio is out by what the spell adds. Its beacons and round trips are the same as if only its own way *to* the master were slower by twice that, and then its time would be right.
So it could only stay out of the room, perhaps for good. Also, a young follower can learn a wrong drift from a draining queue, and be some milliseconds out for 10 to 30 s.
Letting young clocks follow every small move of the beacons was built, and did not help (310 s apart, against 303).

**Test.** `tests/protocol/test_timekeeper.py::test_a_gateway_that_was_cut_off_for_half_an_hour_finds_room_time_again`, and the four after it. The expected failure is
`::test_nodes_that_boot_in_a_brief_spell_of_slow_radio_have_the_right_time_a_second_after_it`: one node of four has no room time yet.

**Cost.** A station in doubt asks four times a second at first, and then every 2 s. One that gives up its time is away for about half a second. A node may join up to 4 s later; in those rooms, nodes had room time for 0.1% less.
With 25% loss or 10 ms of jitter, the slowest of 15 nodes that rebooted had it after 4.5 s, where that was 1 s.

## A longer wait

"It could only stay out of the room" was wrong for a radio that is slow for all. The master learns that delay within 8 s, and the node's round trip then matches it. The node gave up after 4 s.
It now waits for 8 s, and holds its sound meanwhile. A gateway still waits for 4 s, since its error moves no sound. `::test_nodes_that_boot_in_a_long_spell_of_slow_radio_are_never_out` passes.

| The wait | Worst error in a spell of 10 or 40 s | Joined after, in that spell | The slowest of four with 25 ms of jitter | With 10 ms and 25% loss |
|---|--:|--:|--:|--:|
| 4 s | 2.5 ms | 4.5 s | 4.8 s | 4.8 s |
| 30 s | 0.3 ms | 7 s | 19.5 s | 30.8 s |
| For ever | 0.3 ms | 7 s | 19.5 s | 40.8 s |

**Cost.** A node on a jittery radio, or with a slower path than the others, joins up to 4 s later than before.

**It does nothing for a jam.** In 19 pairs of stubbed rooms whose nodes reboot into one, clocks were over 2 ms apart for 2.75 s in all with the old wait, and for 3.5 s with the new, in two rooms each. Nodes were without room time for about a quarter longer.
The audit's room of that kind (seed 910001, aimed, on virtual time) had one `order_jump` of 2.5 ms before. Afterwards it had three of up to 4.7 ms, and two `order_degraded`. In both runs every node had rebooted, and took the gateway's time through the queue as its wait ran out, 1.9 and 4.6 ms behind.
That probably explains the jumps (P39) that earlier checks found in that room.

**What is left.** A queue that lasts, and a path that is slower for one node alone. A node that waited for ever would never be out, but one with such a path would never join, and it holds only 30 s of sound.
No wait tells it more: a path that is slower one way gives the same round trips as one that is slower the other way.
