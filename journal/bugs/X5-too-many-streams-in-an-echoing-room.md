# X5: Three talkers get up to eight streams, and their heads are overloaded

State: open

**How it showed.** In [the check of seed 850001](../promise-checks.md), a room of 12 nodes had up to eight streams at once. Its three talkers sway by 15 cm and turn their heads, and it
echoes for 0.5 s. Two heads had three or four streams each, on cores that were 95% busy, and rested 34 times. Four streams were still degraded, or degraded again, 30 s after the last fault.
[C8](C8-A9-a-resting-head-keeps-its-streams.md) moves nothing while every head is queueing. On virtual time no head rests, and both 0b20f5c and 3d6d4c4 reach seven streams.

**Cause.** The tracker, with no fault and no radio, finds seven places in that recording's first 30 s. Why was not traced.

**Fix.** Nothing has been tried. Next: see what `same_talker` gives for two turns of one head in such a room, and whether the rooms that it learned from had any.

**Test.** The expected failure `tests/audit/test_echoing_room.py::test_talkers_who_sway_and_turn_in_an_echoing_room_have_one_stream_each`. It has the same room, but one reader's voice for all
three talkers. It shows the streams, and not the overload.

**Cost.** None yet.
