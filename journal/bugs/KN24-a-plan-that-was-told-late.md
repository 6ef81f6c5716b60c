# KN24: A resume skipped a plan that the archive had been slow to confirm

State: fixed

Found by: [the independent check of the promises](../promise-checks.md), with seed 950001.

**How it showed.** A new gateway's first plan reached live clients 3.7 s after its date in the archive. A client without `epoch=` that left between the two never got it.

**Cause.** A plan is dated as it goes to the archive, and told when that answers. Resuming presumes 0.1 s between the two.

**Fix.** The gateway makes that true: a plan that is told later is stored once more, under the time at which it was told. A gateway that dies first leaves what is open of C10.
Holding frames until the plan is told would make live sound wait for the archive.

**Cost.** One more small record for each such plan.

**Test.** `tests/gateway/test_receipts.py::test_a_client_that_left_while_the_archive_was_slow_to_confirm_a_plan_gets_that_plan`.
