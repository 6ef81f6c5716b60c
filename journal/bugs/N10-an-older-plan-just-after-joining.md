# N10: A client that resumed without `epoch=` just after joining was taken back to an older plan

State: fixed

Found by: a tester of the core, with real processes.

**How it showed.** With no fault, 15 of 20 clients that gave `since=` saw the epoch fall, and 8 of 20 that gave only `from=`.

**Cause.** A young stream's first frames place a client before the plan that it was greeted with. A resume also goes back 0.1 s, and the greeting did not.

**Fix.** No plan from before `since=` is sent again. Any other client is greeted with the plan from which its first frame would resume.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_that_resumes_just_after_joining_is_not_taken_back_to_an_older_plan`

**Cost.** None.
