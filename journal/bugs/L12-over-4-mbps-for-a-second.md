# L12: A room can offer over 4,000 kbps in its worst second

State: open

**How it showed.** In 1 of 100 calm rooms, and 2 of 4 under faults. Their means stayed under 3,000 kbps.

**Cause.** Traced only in part. While the gateway catches up, the nodes send little and repairs take the rest. When full rates return, `RepairBudget` needs about a second to learn of it. A room of 40 nodes offered 3,780 kbps in that second, where it offers 2,700 otherwise. The calm room was not traced: nothing caps live traffic until a queue shows.

**Fix.** Letting the estimate of live traffic rise at once took 70 and 210 kbps off that second, in two runs of that room. It was not kept, since the nodes report late as well, and its cost to backfill was not measured. Left to try: reserve the air of full rates whenever the congestion level falls.

**Test.** `tests/gateway/test_repair_budget.py::test_catching_up_fits_the_channel_in_the_second_in_which_full_rates_return`, an expected failure. It is of the budget alone.

**Cost.** None yet.
