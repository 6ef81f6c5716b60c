# G5: A node that was long paused gave sound of the wrong moment

State: fixed

Found by: the review of 0b20f5c, in its part on time.

**How it showed.** A node that alone had some moment was paused for 15 minutes. The owed stream was 88 to 160 ms from its `captured_at`.

**Cause.** When its clock was set again it forgot its blocks' slots, and looked for them through the new clock, which was still slewing.

**Fix.** Within one time base, blocks over 15 s old keep their slots.

**Test.** `tests/gateway/test_old_sound.py::test_sound_that_a_paused_node_owes_is_that_of_its_moment`

**Cost.** One index of at most 1,875 blocks, which are in memory anyway.
