# A11: A `saved` named a wiped node, and a rebooted node led with an old epoch

State: fixed

Also: WK23

Found by: the review of 0b20f5c, in its check of the promises.

**How it showed.** In four rooms, 11 frames were called saved on a node whose disk had gone over 0.5 s before. In five, a rebooted node led with an
empty plan for some 20 ms. No client lost anything. In [seed 860001](../promise-checks.md#seed-860001-at-57b24ba), 165 frames of an earlier gateway were first called saved on nodes that had been wiped 2.1 to 3.7 s before.

**Cause.** A `saved` named the keepers as they were when the archive was asked, however long it took to answer. And a node that has just booted waits
no longer to stand than one that remembers the plan. As for the 165, the live API dropped a rescued frame's `saved` that came out of turn, and seconds later found the archive's older one.

**Fix.** Keepers are counted again when the archive answers, and a frame that has lost its copies is copied again first. A `saved` names only keepers
that have vouched for their disks in the last 0.4 s, where before any would do that had not been given up, which took up to 1.1 s. No system can close the
rest: a keeper that is wiped just after its last word looks like one that is not, and `saved` must some day be said. The archive has such a frame all the same.

A rescued frame's `saved` now goes out as soon as it is in turn, and replaces the archive's. While a frame is being saved again, the archive's is given to nobody.
`on` is as of the saving. So a rescued frame whose `saved` waits behind a hole ([X57](X57-live-frames-with-no-copy.md)) is saved once more whenever one of its keepers goes.
A first attempt counted each such saving as a rescue, and a hole is given up only when rescues have ceased. While keepers were wiped every 4 s, the hole's sound was fetched after 37 s, and not 7. It no longer counts.
What remains is the time in which a wipe is noticed and the frame saved again, and history, whose `saved` tells of the past. No fix is possible for either.

While no coordinator is heard, a node that has the last plan repeats it (`LastPlan`), from 0.7 s of silence on. Nobody stands before 1 s, so a node that has
just booted has that plan by then. No election takes longer.

**Test.** `tests/gateway/test_saving.py::test_no_frame_is_called_saved_on_a_keeper_that_was_wiped_while_the_archive_took_its_time`,
`::test_no_frame_is_called_saved_on_a_keeper_that_was_wiped_just_before_the_archive_came_back`, whose shortest case is an expected failure,
`tests/gateway/test_saved_behind_a_hole.py::test_frames_that_are_saved_again_are_not_called_saved_on_the_keepers_that_the_archive_names`, the two after it, and
`tests/gateway/test_outages.py::test_a_node_that_has_just_booted_does_not_lead_with_an_older_epoch_than_its_neighbour_has`.

**Cost.** Such a frame is stored twice. A live `saved` may name other nodes than history's does, and comes a quarter of a second later if reports were lost.
An election costs a few more datagrams, of a new kind.

## After 0.4

In seeds 960102 and 880001, 188 and 36 frames were called saved on keepers that had been wiped 2.4 and 5.8 s before. Only the writer counted keepers, and a `saved` can then wait: behind a hole, a link, a search or a slow reader.

They are now counted for each client as its `saved` leaves (`gateway/api/receipts.py`). It names two that have vouched within 0.4 s. If there are none it waits, and the frame is copied again. That holds for 75 s after the saving, and replaces the rules for frames behind a hole.
So two clients may be told different keepers, and a slow reader can cause copying, in the air that is spare.
At first a `saved` from before the client came waited too. In seed 581001 a client that kept leaving after 0.3 s thus never got 433 of them. Those are history, and now wait for nothing.
The test is `tests/gateway/test_receipts.py::test_a_slow_reader_gets_every_saved_and_none_that_names_a_keeper_that_was_wiped_meanwhile`.

What stays open is those 0.4 s, since a wipe can always follow a keeper's last word.

## The last 0.4 s

A `saved` now waits until two keepers that hold its frame have spoken after the archive's answer, by more than a datagram's way. Any answer counts, so that usually takes one slot.
So there was one moment at which both keepers and the archive had the frame. A wipe that follows is a fault after the saving, whether or not the `saved` has reached its client by then: no wait can put a message's arrival before every later event.
A `saved` that is held up on its way still names keepers of the last 0.4 s, and history names those of its time.

In `lively`, the median time to `saved` rose from 433 to 471 ms. The expected failure passes.
