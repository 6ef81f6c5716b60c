# KU28: Two more places can be misled by a stall between two clock readings

State: open

Found by: a reader of the known bugs

**How it showed.** By reading. The race of [PR1](PR1-a-stall-moved-an-erasure-back.md) remains in `gateway/listening.py` and in the reconciler. Neither writes a fact from it.

**Cause.** They join an order's age to a time that was read before it. So a stall of 5 s moves a meeting's opening back by 5 s.

**Left to try.** Use `Ledger.latest_place`.

**Test.** `tests/gateway/test_open_bugs_of_the_record.py::test_a_stall_within_a_step_does_not_move_a_meetings_opening_back` is an expected failure.
