# T13: A client without `epoch=` was taken back to an older plan when the archive returned

State: fixed

Found by: [an attack on the fixes](../attacks.md#resuming-stitching-and-exports) of resuming, stitching and exports.

**How it showed.** In room 835 of the stubbed audit, four clients went live on a new gateway while the archive was away. When it returned, their `groups` went back by one epoch.

**Cause.** They named a stream that the gateway did not know yet, so they may have had any earlier plan, and should get only the last. `PlanPacer` dropped that doubt at the first live frame,
and did not take it up again when the client was placed.

**Fix.** Placing a client sets that doubt afresh.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_that_went_live_without_the_archive_is_not_taken_back_to_an_earlier_plan_when_that_returns`

**Cost.** Such a client may miss an earlier plan, as one that had waited for the archive already could. With `epoch=` it misses none.
