# PH2: After a restart a device could get another's node

State: fixed

Found by: a tester of phones and files, at 7da82d50, by reading

**How it showed.** In a unit test, `device-2` got the node `device-3`. It was not seen on a real host.

**Cause.** A node that had stored nothing was not started as a spare, and `NodePool.take` then gave any other.

**Fix.** It starts the node that is asked for.

**Cost.** None.

**Test.** `tests/phones/test_found.py`
