# YP2: A machine's join passed because some other node had been moved

State: fixed

Found by: a tester of the fix of XO7, on real processes

**How it showed.** After an unrelated node had been moved from aspen to birch, a machine of aspen's started with birch's `--trust`, and recorded 467 frames for aspen.

**Cause.** XO7's check accepted the new gateway of any moved node.

**Fix.** It goes by each node's own move.

**Cost.** None.

**Test.** `tests/field/test_host_cards.py::test_the_disk_of_another_room_is_refused`
