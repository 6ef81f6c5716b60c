# C10: A client without `epoch=` misses a plan that was stored and never told

State: fixed

Found by: the review of 0b20f5c, in its part on order.

**How it showed.** The archive was slow to answer, and the gateway died after it had stored a plan. A client that resumed with `from=` alone never got that `groups`.

**Cause.** `PlanPacer` presumes that a plan was told within 0.1 s of being stored.

**Fix.** None is possible without `epoch=`; a client that gives it, as the Python client does, gets every plan. Take a client that has never had the dead gateway's last plan, and one that
has resumed once already, had that plan and the successor's first, and lost its connection before the next frame. Both send the same query, whatever the gateways know or announce.
Sending the plan makes the second client's epochs fall, and not sending it makes the first miss it. Nor can the successor's plan wait for a frame, since it may name no stream.
The first promise is the greater, and the plan that is missed was never told to anyone.
Both ways were built, and each passed this bug's test. One sent the dead gateway's last plan again to every client whose frames were all of that gateway. A client that resumed twice then got epoch 2 after 3.
The other also held the successor's first plan back until one of its frames had gone out. A client then never got that plan while no frame followed, which is this bug again, for a plan that is in force.
Remembering which queries have been answered would not help, since all the clients that had kept up send the same one.
In room 831 of the stubbed audit a client with `epoch=` missed such a plan too. That was [T12](T12-a-plan-that-no-summary-has.md).

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_gets_a_plan_that_was_stored_and_never_told`, which is an expected failure without `epoch=`.
Both attempts fail `test_a_client_with_no_epoch_gets_the_plan_of_a_successor_that_has_no_frame_and_then_no_older_one`, which sends the same query.

**Cost.** None.

## After 0.4

The proof holds only for events of the type `groups`, whose epochs must not fall. A plan that the last summary lacks may never have been told, so such a client now gets it as an `earlier_groups`, with the same fields. It may get that twice.
A client that ignores the new type is no worse off than before. The test demands the plan in that form, also if the archive was silent for 25 s.
