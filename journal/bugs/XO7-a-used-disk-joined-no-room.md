# XO7: A machine's microphones stayed in the room that its disk knew

State: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** `host --join --trust` joined nothing on a machine that had hosted a room. The other way round, a new host's microphones recorded 337 frames for the room that they had joined before.

**Cause.** Any node that had a roster passed for enrolled.

**Fix.** The host refuses to join with a disk that has hosted a room, and to join or begin a room with another gateway's nodes.

**Cost.** A machine whose nodes were moved needs the new room's `--trust`, or none.

**Test.** `tests/field/test_host_cards.py::test_the_disk_of_another_room_is_refused`
