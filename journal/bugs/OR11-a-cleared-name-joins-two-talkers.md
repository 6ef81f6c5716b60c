# OR11: Clearing a name joined two talkers for good

State: fixed

Found by: a tester, as a lead from reading

**How it showed.** On virtual time, the mesh had linked two streams by voice, and staff had named them differently. Clearing one name, to type it again, gave both the other name. No later name could part them.

**Cause.** Only two different names kept such a link from counting.

**Fix.** A name that is cleared leaves a mark of its own, which is shown as no name.

**Test.** `tests/proxy/test_named_streams.py::test_clearing_a_name_joins_no_talkers_whom_staff_have_told_apart`.
