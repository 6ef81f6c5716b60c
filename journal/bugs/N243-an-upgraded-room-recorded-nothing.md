# N243: An upgraded room recorded nothing

State: fixed

Found by: a tester of the operator's tools, with real processes.

**How it showed.** Nodes were switched on, and upgraded from 0b20f5c one by one. Two meetings then saved no frame, with no alarm.

**Cause.** A fix had raised the count at which room time begins, from 1,000 s to 3,048. New stations took over the old version's time base, and below 3,048 each goes by its own clock. The nodes were 279 ms apart.

**Fix.** A beacon or an answer with a lower count is ignored, so the first new stations begin a time base of their own. The same upgrade then saved 586 and 596 frames.

**Test.** `tests/protocol/test_timekeeper.py::test_nodes_that_are_upgraded_one_by_one_do_not_keep_an_older_versions_young_time_base`.

**Cost.** None.
