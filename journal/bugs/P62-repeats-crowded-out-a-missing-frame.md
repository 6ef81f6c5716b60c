# P62: Behind slow disks, needless repeats held up a frame that the keepers lacked

State: closed

Found by: a seeded test that turned with a change of timing. At b0bde145 it fails with three seeds of four.

**How it showed.** With syncs of 15 s on every node, 30 to 190 frames had no `saved` after three syncs. The archive had those that were looked at.

**Cause.** A frame is repeated every half second until it is synced, oldest first, in the air that is spare. Those repeats took all of it. A frame that only one keeper had heard
waited over a sync for its turn, and `saved` for the later frames of its stream waited with it.

**Fix.** Frames that fewer than two keepers hold are repeated first. Of six runs, five failed before and two after, with 1 and 42 frames.

**Open:** those two, which were not traced. Sending a slow sync's acknowledgements twice changed neither.

**Test.** `tests/gateway/test_slow_keepers.py::test_a_frame_that_the_keepers_lack_is_repeated_before_those_that_only_wait_for_their_disks`. What is open has none, since its seeds change with any change of timing.

## After 0.4

It did not show in that test with seeds 1 to 8, at 7da82d50 or after. Nothing was changed for it.

Nor did it show with seeds 1 to 12 after the later changes to repeats.
