# C10: A client without `epoch=` misses a plan that was stored and never told

State: open

**How it showed.** The archive was slow to answer, and the gateway died after it had stored a plan. A client that resumed with `from=` alone never got that `groups`.

**Cause.** `PlanPacer` presumes that a plan was told within 0.1 s of being stored.

**Fix.** None yet. A client that gives `epoch=`, as the Python client does, gets every plan. Without it, a client that had the plan and one that did not
send the same query, so the plan must go to both or to neither. Left to try: store each plan again when it has been told, so that a successor knows which are in doubt.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_gets_a_plan_that_was_stored_and_never_told`, which is an expected failure without `epoch=`.

**Cost.** None.
