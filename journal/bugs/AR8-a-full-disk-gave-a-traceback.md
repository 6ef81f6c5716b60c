# AR8: An export to a full disk ended in a traceback

State: fixed

Found by: a tester of the operator's tools

**How it showed.** On a small tmpfs, if the disk filled while a FLAC file was written.

**Cause.** libsndfile raises no OSError.

**Fix.** The command says so in one line.

**Cost.** None.

**Test.** `tests/archive/test_full_export_disk.py`
