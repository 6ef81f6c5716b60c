# Q500: A spare node lost up to three blocks from before an overrun of its sound card

State: fixed

Found by: [trying to break the fast room](../breaking-the-fast-room.md).

**How it showed.** In a room of eight nodes with two senders, cards dropped a sample now and then. Of 460 frames that had been recorded whole before a drop,
13 could not be fetched. At b0bde145 all could.

**Cause.** A node now cuts its sound into blocks only when that is due. A keeper that sends no signal is woken more often, and so holds up to three blocks uncut.
At a gap, the capture buffer discards what is uncut, since that used to be under a block.

**Fix.** A node cuts what it holds before it records past a gap. Those blocks are kept for the gateway, and are not sketched.

**Test.** `tests/node/test_put_off_work.py::test_every_frame_from_before_a_cards_overrun_can_be_fetched`.
