# A11: A `saved` named a wiped node, and a rebooted node led with an old epoch

State: partly fixed

**How it showed.** In four rooms, 11 frames were called saved on a node whose disk had gone over 0.5 s before. In five, a rebooted node led with an
empty plan for some 20 ms. No client lost anything.

**Cause.** A `saved` named the keepers as they were when the archive was asked, however long it took to answer. And a node that has just booted waits
no longer to stand than one that remembers the plan.

**Fix.** Keepers are counted again when the archive answers. The two that reported last are named, and a frame that has lost its copies is copied
again first. No gateway can know of a wipe before it misses that keeper, which takes 0.7 s. The election is not changed. Left to try: a node with no
plan waits 0.7 s longer, which every start after a blackout would pay.

**Test.** `tests/gateway/test_saving.py::test_no_frame_is_called_saved_on_a_keeper_that_was_wiped_while_the_archive_took_its_time`, and the expected
failure `tests/gateway/test_outages.py::test_a_node_that_has_just_booted_does_not_lead_with_an_older_epoch_than_its_neighbour_has`.

**Cost.** Such a frame is stored twice. A live `saved` may name other nodes than history's does.
