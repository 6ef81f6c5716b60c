# FS1: History's `saved` waited for keepers that were switched off

State: fixed

Found by: a tester of the fixes of dates and saving, with real processes, and the check of the promises with seed 581001.

**How it showed.** After a close, with the nodes off, a reader of history got each `saved` up to 67 s after its frame. A client that kept leaving never got 433.

**Cause.** [A11](A11-wiped-keepers-and-booted-leaders.md)'s fix held every `saved` of the last 75 s until two keepers vouched for it.

**Fix.** One from before the client came waits for nothing. It names present keepers if there are two, and otherwise those of then.

**Cost.** Such a `saved` can name a node that has since been wiped, as all history can.

**Test.** `tests/gateway/test_receipts.py::test_a_saved_from_before_a_client_came_waits_for_no_keeper`.
