# N520: A client without `epoch=` got an older plan at its second resume

State: fixed

Found by: the independent check of the promises, with seed 890002

**How it showed.** After three gateways in a row had given it only old frames, such a client got a `groups` with a lower epoch than the one before, which breaks P2. No frame's epoch fell. Version 0.3 does the same in a scripted room.

**Cause.** While a stream that it names is not yet rescued, it is sent only the last plan, as [T13](T13-an-older-plan-when-the-archive-returns.md) says. If it resumes after the rescue, with no frame from after those plans, its query is that of a client which has had none of them.

**Fix.** None. With this query, one client would miss a plan or the other go back. A client that gives `epoch=`, as the Python client does, is not affected.

One was tried: send no plan while its place is in doubt (`PlanPacer.add` drops each from before `_unsure_until`). The expected failure then passed, and 2 of the other 186 quick tests of resuming failed.
In both a client resumed once, naming a stream that was not yet saved, and never got the last plan before the takeover: epochs `[4]` for `[3, 4]`, and `[5, 6]` for `[4, 5, 6]`.
A resume promises that plan, and such a client cannot show whether it has had it. The fix would cost it at every such resume, to spare a step back at a second resume with the same query. So it was not kept.

**Test.** The expected failure is `tests/gateway/test_saying_what_one_has.py::test_a_client_that_got_only_the_last_plan_is_not_taken_back_when_it_resumes_again`.

**Cost.** None so far.

## After 0.4

The fault was that one query got two answers. A stream's extent says when it was rescued, so the doubt now outlasts the rescue: of the plans before it, only the last is sent as `groups`, both times. The others come as [`earlier_groups`](C10-a-plan-that-was-never-told.md).

Waiting for the rescue was built first. It gave exact answers, but took live sound from such a client for up to a minute.
