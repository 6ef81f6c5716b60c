# AR1: A sweep that had failed was called done

State: fixed

Found by: the seeded races of the two tiers (seed 18), once a fix had shifted their timing.

**How it showed.** A deletion returned, though the store had never been told of it. It was not shown on real processes.

**Cause.** A sweep was done once what it began with was no longer listed as unswept. But that entry is replaced whenever more is gone.

**Fix.** A server must have finished the pass, unless nothing of that document is unswept on it. A majority must still answer.

**Cost.** None.

**Test.** `tests/archive/test_store_mishaps.py::test_a_sweep_that_failed_is_not_called_done_because_more_has_gone_meanwhile`
