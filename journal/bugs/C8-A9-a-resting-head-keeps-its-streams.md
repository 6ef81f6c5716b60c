# C8, A9: A head rested for up to 72 s, and kept its streams meanwhile

State: partly fixed

**How it showed.** A stream stayed degraded for over 30 s after an overload, beside idle nodes. A head that could never keep up kept it so for good.

**Cause.** Rests grew to 72 s. The coordinator heard of a rest only if the head was queueing for a processor, and never moved its streams.

**Fix.** A rest lasts at most 24 s. At its third in a row a head says that it gives up. For 120 s it then only sends, and another head stands in, or the next node of its group. Where other heads are queueing too, nothing is moved, and the room sheds load as before. **Open:** so a stream can still stay degraded for over 30 s. In [the check of seed 850001](../promise-checks.md) four did, in one room of seven, whose heads were all overloaded: [X5](X5-too-many-streams-in-an-echoing-room.md).

**Test.** `tests/node/test_relief.py`, `tests/node/test_load_shedding.py::test_a_head_that_gives_up_goes_on_sending_and_others_filter_its_stream_for_a_while`, `tests/node/test_overload.py::test_a_starved_head_rests_for_longer_each_time_but_always_tries_again`. X5's expected failure, `tests/audit/test_echoing_room.py::test_talkers_who_sway_and_turn_in_an_echoing_room_have_one_stream_each`, shows what overloaded those heads.

**Cost.** Protocol: `Overloaded` has one more field, and may have no level. A new head must learn the room; that was not measured. A starved head tries again three times as often.
