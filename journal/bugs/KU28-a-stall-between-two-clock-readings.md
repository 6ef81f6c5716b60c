# KU28: Two more places can be misled by a stall between two clock readings

State: open

Found by: a reader of the known bugs

**How it showed.** By reading. The race of [PR1](PR1-a-stall-moved-an-erasure-back.md) remains in `gateway/listening.py` and in the reconciler. Neither writes a fact from it.

**Cause.** They join an order's age to a time that was read before it.

**Left to try.** Use `Ledger.latest_place`.

**Test.** None yet.
