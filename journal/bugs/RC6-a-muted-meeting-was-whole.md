# RC6: The export of a muted meeting called itself whole

State: fixed

Found by: a tester of the record and the orders.

**How it showed.** The meeting could go on, and its transcript was not `whole`, but its export was.

**Cause.** The export took only the state `open` for open.

**Fix.** It says `STILL OPEN` until the meeting is closed.

**Cost.** `micmesh meeting export` of a muted meeting exits with 1, as for an open one.

**Test.** `tests/archive/test_against_the_ledger.py`.
