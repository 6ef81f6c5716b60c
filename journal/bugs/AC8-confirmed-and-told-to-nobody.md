# AC8: Revocations were confirmed that no other machine had

State: fixed

Found by: a tester of the orders and of access, on real processes

**How it showed.** At a cut-off proxy, `--private`, a new code and two revocations each exited with 0. None held at the healthy proxy.

**Cause.** The answer did not depend on whether anybody had been told.

**Fix.** Each is in force at once, and is confirmed only when two archive servers have it. Otherwise the answer is 503 with `stands`, and the client
goes on to the next proxy.

**Cost.** While the archive is away these commands fail, and say that the order stands.

**Test.** `tests/life/test_told.py::test_what_only_hides_acts_at_once_and_is_confirmed_only_if_others_have_it`.
