# N64: The first second of a missed mute was kept and served, if the room's clock then stepped

State: fixed

Found by: a tester of M54's fix.

**How it showed.** With real processes, a gateway missed a mute, and booted again 4 s ahead. The pause was in doubt only from 1 s after the order. The 28 frames before that were served, and no verdict took them.

**Cause.** A stop that a step had put in doubt counted as one that nobody had ordered. Those begin a second late, since the nodes need that long.

**Fix.** It has a flag of its own, and its doubt begins at the order.

**Test.** `tests/proxy/test_old_folders.py::test_the_first_second_of_a_missed_mute_is_in_doubt_too_if_the_clock_then_steps`.

**Cost.** **Format:** a meeting's file has `is_stop_unsure`.
