# KN34: Followers told a halted time master too late

State: fixed

Found by: a reader of the tests, who played 40 seeds of one that had three. It is part of [U50](U50-a-suspended-machine.md).

**How it showed.** With three nodes and 20% loss, a master's clock stood still for 12 ms. Room time went back by that much in 5 seeds of 40 (9, 12, 22, 27 and 33).

**Cause.** A follower takes late beacons for a queue, and waits 15 s. Only then did it put its own count in its echoes, which is what shows the master its halt.
About 2 s later it had followed the master back. An echo leaves every 2 s, so each follower had one chance, and the master needs two of them.

**Fix.** A follower sends its count whenever every beacon since its last echo was over 3 ms late. That gives each about eight chances.

Seed 10 then failed in another way: the stand-in took a few slow round trips for a rise of 1.3 ms in the radio's delay, and clocks parted by 1.04 ms.
A rise that under eight round trips show must now last 4 s.

**Test.** `tests/protocol/test_timekeeper.py::test_a_halt_that_no_first_echo_shows_does_not_move_room_time` plays all 40 seeds.

**Cost.** Echoes are some 5 bytes longer in a jam. A small room follows a real rise of the delay 4 s later.
