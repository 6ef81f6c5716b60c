# CV2: A client could outlive its cancellation

State: fixed

Found by: a whole run of the tests on a busy machine

**How it showed.** `tests/stored/test_stored.py` passed its checks, and then hung while it stopped a listener whose proxy was gone. A client that was cancelled at each step of a refused connection went on at 3 of 120.

**Cause.** In Python 3.11, a task group whose block has raised drops a cancellation that comes while it waits for its tasks. The client took the block's error for a reason to connect again. The hung process was not shown to have met just this.

**Fix.** `vital.alongside` keeps the block's error out of the group, and raises it afterwards.

**Cost.** None.

**Test.** `tests/client/test_cancelling.py`
