# U50: A machine that was suspended took the room's time back

State: partly fixed

Found by: not recorded.

**How it showed.** Among timekeepers, the master was halted with its clock for 3, 10 or 60 s. When it woke, every station went back by that much, for good. Any node that was halted gave its
sound from before the halt as that of the halt.

**Cause.** The clock that nodes read stands still in a suspension, so the master knew of no pause, and its claim was the surest. Blocks are cut again by their sample numbers after a step of room time.

**Fix.** A node whose kernel says that the machine has slept begins again, as after a reboot, before its next step. For a halt that the kernel does not know of, as a virtual machine's: of two masters that are over 0.7 s apart,
the one that is ahead prevails, and a node whose clock proves to have stood still so long forgets the blocks in its memory.
At first two masters that were about 0.7 s apart each took the other for behind, by the radio's delay, and the room stayed split. Now one yields to another that is 0.35 s ahead. And a gateway whose clock was set ahead
cost the nodes that were asking their room time, so a gateway's answer never prevails by being ahead.
A halt that ended before any node stood in looked to the others like a queue, so they coasted for some 20 s and then followed it back. But they echo beacons from before the halt, and those reach the master before they were sent.
When a third of its followers, and at least two, have shown that, the master gives up its time. Another stands in.

Those first echoes could be lost, so a follower that finds the beacons late now puts its own count in every echo. In 12 rooms, half of them of three nodes with 20% loss, a halt of 12 ms moved room time in 4 and now in none.
One of 7 ms moved it in all 12, and now in 5.

**Open:** a halt that is shorter than one hop's delay and about 4 ms, one in a room of two nodes, and a brief one within 30 s of a change of master.
Under one hop's delay no fix is possible, since a radio that has become slower one way and quicker the other gives the same beacons and echoes. Nor can one follower outvote a master.
An attempt at the rest failed: with a limit of 1 ms in place of 3, a halt of 4 ms still moved the time of 11 rooms in 12, and followers may be out by more than that limit.
No real machine was suspended.

**Test.** `tests/devices/test_suspension.py`, `tests/protocol/test_timekeeper.py::test_a_master_whose_clock_has_stood_still_does_not_take_the_room_back`,
`::test_a_master_and_its_stand_in_become_one_however_far_apart_they_are`, `::test_a_gateway_whose_own_clock_is_set_ahead_takes_no_node_with_it`,
`tests/node/test_capture_gaps.py::test_sound_from_before_the_nodes_clock_stood_still_is_not_given_as_that_of_the_halt`.
The brief halt is `tests/protocol/test_timekeeper.py::test_a_master_whose_clock_has_stood_still_for_a_moment_is_soon_in_step` and `::test_a_halt_that_no_first_echo_shows_does_not_move_room_time`, and the expected failure `::test_a_halt_that_is_shorter_than_a_round_trip_does_not_move_room_time`.

**Cost.** A new message, `CoastingEcho`, some 5 bytes longer than an echo. A suspension costs a node what a reboot does. A stand-in whose clock leaps ahead by 0.35 to 20 s now takes the room with it.

## A third attempt

A follower's own count shows how long its echo took on the way up. The master gave up its time if that was 2 ms less than the radio's delay, where today it must be 3 ms less than nothing.
In eight rooms, half of them of three nodes with 20% loss, a halt of 4 ms then moved room time in 1 and not 7, and one of 7 ms in none and not 2.

It was not kept. A queue that lasts raises the master's delay, and may be only on the way down, so a jam could pass for a halt. Going by the least delay that the master has known avoids that.
But the halt's own first echoes lower that delay, and one of three rooms of eight nodes then moved by 4 ms again. And in seed 39 of `test_a_halt_that_no_first_echo_shows_does_not_move_room_time` the former master ended 1.002 ms out, where 1 ms is allowed. It is 0.988 ms with a looser limit.
That error is there either way: the stand-in gives a delay of 2.2 ms for a radio of 3, probably from a round trip that straddled the halt. Keeping such trips out of the delay is the next thing to try.

So a halt of 4 ms and more can be told, given more work. A halt of under a follower's own error cannot, however long anyone waits: a master that lost 0.5 ms and followers that gained it send the same datagrams ever after.
