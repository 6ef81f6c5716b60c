# AC5, AC6: Microphones came on after a refusal

State: fixed

Found by: a tester of the orders and of access, on real processes

**How it showed.** An unmute raised "nothing was done" (AC5), and an opening "close it first" (AC6). Each was carried out when the fault ended.

**Cause.** The first proxy kept the order and answered 503. The client reported only the last proxy's answer.

**Fix.** By [the rule for taking orders](../who-may-take-an-order.md), a start needs the gateway, and is otherwise not kept. A 503 says whether its order `stands`. After such an answer, or none, the client
raises `UnconfirmedError`, whatever a later proxy says. The pages do likewise.

**Cost.** A meeting cannot be opened or unmuted ahead of its gateway.

**Test.** `tests/life/test_told.py::test_a_start_that_is_refused_switches_nothing_on_later`,
`tests/life/test_told.py::test_a_client_does_not_pass_on_a_refusal_after_a_try_that_had_no_answer`.
