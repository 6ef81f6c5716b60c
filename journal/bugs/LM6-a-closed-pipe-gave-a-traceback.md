# LM6: A command whose reader had gone ended in a traceback

State: fixed

Found by: a meeting of half an hour at f19b7a90

**How it showed.** `micmesh meeting show ROOM | head` did.

**Cause.** Only `listen` expected it.

**Fix.** Any command ends quietly with status 141 if its standard output has no reader. A broken socket is still an error.

**Test.** `tests/test_quiet_ends.py`

**Cost.** None.
