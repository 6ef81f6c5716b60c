# KU7: A split room's track lacks the far side

State: partly fixed

Found by: a reader of the known bugs. A tester of the nodes then showed it as [ND6](ND6-a-wired-desk-stood-for-the-room.md).

**How it showed.** While some microphones were cut off, the room track was made from the rest, and was not fetched again.

**Cause.** A piece of the track was final as soon as any node in reach had given it.

**Fix.** If more than half of the meeting's microphones are cut off, the track and the search for talkers [wait for them](../absent-microphones.md).

**What is left.** With half or more in reach, the track is still made from those, so a talker on the far side is in it only as they hear him.
To wait for fewer would hold a meeting up when half its nodes have died for good. To fetch it twice needs a rule for which of two frames of one moment a reader gets.

**Test.** `tests/gateway/test_absent_microphones.py::test_the_track_takes_the_best_microphone_though_it_was_cut_off`. It passes with four of six cut off, and is expected to fail with three.
