# T1: A fresh client that resumed at once was taken back to an older plan

State: fixed

Found by: not recorded; it showed in the stubbed audit.

**How it showed.** In room 402 of the stubbed audit a gateway died 0.1 s after a client had joined. The client resumed with `from=` alone, and its `groups` went back.

**Cause.** It was greeted with the current plan, and then sent a young stream from its beginning. Those frames said that it had left before two plans.

**Fix.** Such a client is greeted with the first plan since that stream began, and gets the others among its frames. One that gives `since=now` gets the current plan.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_fresh_client_that_leaves_among_a_young_streams_first_frames_is_not_taken_back_to_an_earlier_plan`

**Cost.** A fresh client may get the plans of the last 10 s before the current one.
