# C10: A client without `epoch=` misses a plan that was stored and never told

State: open

**How it showed.** The archive was slow to answer, and the gateway died after it had stored a plan. A client that resumed with `from=` alone never got that `groups`.

**Cause.** `PlanPacer` presumes that a plan was told within 0.1 s of being stored.

**Fix.** None has been built. A client that gives `epoch=`, as the Python client does, gets every plan. Without it, a client that had the plan and one that did not
send the same query, so the plan must go to both or to neither.
Sending a dead gateway's last plan to everyone would break the rule that a client which kept up gets no stale plan. Taking the archive's next summary as
evidence that a plan was told can make epochs fall, where that summary is late. Left to try: the announcement says that a plan awaits the archive's answer,
and only then does a successor publish that plan again.
In room 831 of the stubbed audit a client with `epoch=` missed such a plan too. That was [T12](T12-a-plan-that-no-summary-has.md).

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_gets_a_plan_that_was_stored_and_never_told`, which is an expected failure without `epoch=`.

**Cost.** None.
