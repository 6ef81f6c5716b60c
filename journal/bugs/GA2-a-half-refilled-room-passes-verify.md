# GA2: A dropped room that is only partly refilled passes another room's `verify`

State: fixed

Found by: a tester of the archive's fixes, on real processes

**How it showed.** As in [TP4](TP4-a-dropped-room-is-not-refilled.md), but each `scrub` of the dropped room was cut short. `verify` of the room in use exited with 0 after each replacement. After the third, 19 of 300 frames were left.
The dropped room's own `verify` was not run in between.

**Cause.** `Servers.is_unfilled` compares only which days the servers have, and one segment gives a server the day.

**Fix.** Once a server has restarted, `verify` compares every other room's counts and catalogues, of sound and of texts (`archive/census.py`). What is still lacking a moment later fails it.

**Cost.** A few requests for each day of such a room, until a gateway or a whole `scrub` has made its servers alike.

**Test.** `tests/archive/test_absent_sound.py::test_a_room_of_which_a_new_server_has_one_segment_is_not_filled`
