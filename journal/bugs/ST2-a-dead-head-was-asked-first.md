# ST2: A dead head was asked for a frame that its partner had

State: fixed

Found by: a seeded test, after other changes had shifted its room's timing. Before them it failed with 2 seeds of 8.

**How it showed.** One of two heads died, and a frame came degraded on a channel with no loss.

**Cause.** The gateway asks the head first, and asks only while it hears the room. A small room is quiet, so there was time for one request.

**Fix.** If the head has been silent for 0.15 s, the partner is asked first. The frames that are degraded half a second later, with other seeds, were not traced.

**Cost.** None.

**Test.** `tests/gateway/test_playout.py::test_a_dead_head_costs_no_gap_and_no_lateness`.
