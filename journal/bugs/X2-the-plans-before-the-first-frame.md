# X2: A client that asks for the whole history without `epoch=` misses the first plans

State: fixed

Found by: [the independent check of the promises](../promise-checks.md#seed-850001-at-3d6d4c4), with seed 850001.

**How it showed.** In [the check of seed 850001](../promise-checks.md), a client connected with an empty `from=` just as the room's first stream opened. It never
got the room's first `groups`, which named no stream. 0b20f5c does the same.

**Cause.** Of the plans from before the first frame, `PlanPacer` gives such a client only the last. A client that had those plans, and left before any frame,
sends the same query, and its epochs must not fall.

**Fix.** None is possible for that query: one answer must serve both clients. One that gives `epoch=`, as the Python client does, gets every plan.
Sending every plan was tried. It passed this bug's test, and took the other client back to an older epoch.
Holding plans back until the first frame would not help: a fresh client must get the current plan, and a room may never have a frame.
Nor could the gateway remember whom it has told, since it cannot tell clients apart: that would help only a room's first.
[C10](C10-a-plan-that-was-never-told.md) is of the same kind.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_that_asks_for_the_whole_history_gets_the_plans_from_before_the_first_frame`, which is an
expected failure without `epoch=`. The other client has `tests/gateway/test_resuming.py::test_a_client_that_left_before_the_first_frame_is_not_taken_back_to_an_earlier_plan`.

**Cost.** None.

## After 0.4

The earlier plans now come as `earlier_groups`, as in [C10](C10-a-plan-that-was-never-told.md), and the test demands that.
