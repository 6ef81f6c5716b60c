# N28: `micmesh.separate` put first whoever spoke last

State: fixed

Found by: a tester of the library.

**How it showed.** One person spoke from 2 to 13 s, and another from 14 s to the end. The second had the first row, and `micmesh separate` numbered its files likewise.

**Cause.** Talkers were ordered by their first frames. The recording is played twice, and whoever spoke as the rehearsal ended has faint frames from the start.

**Fix.** They are ordered by the first quarter of a second that has a tenth of their mean energy.

**Test.** `tests/offline/test_library.py::test_whoever_speaks_first_comes_first_though_another_speaks_to_the_end`

**Cost.** None.
