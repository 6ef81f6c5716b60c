# O300: A step of the test machine's date failed two tests of split rooms

State: fixed

Found by: a developer, in a run of `.ci/run`

**How it showed.** Two slow tests failed together, as their machine's date stepped on by 22 s. One said that 918 frames of a mute were kept and served, and the other that its room was never live again. A staged step of 22 s failed the first in the same way, with 929 frames.

**Cause.** The tests, and not the system. A room's time ignores such a step, but their judge dated orders by the machine's date. So it took the 22 s after the unmute for part of the mute, and fresh frames for old ones. Their sound cards also kept time by the date, and played 22 s at once.

**Fix.** The judge and the cards go by the monotonic clock. With the step staged again, both stories broke no promise at all, and raised `clocks_disagree`, as they should.

**Test.** `tests/field/test_judge.py::test_a_step_of_this_machines_date_moves_nothing_in_a_record`.

**Cost.** None. No limit has changed. If the date steps and then every gateway and node restarts, the room follows the new date and the judge does not.
