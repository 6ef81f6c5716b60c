# WK31: Under plain `micmesh host`, every copy is on one disk

State: partly fixed

Found by: a reader of the promises.

**How it showed.** `saved` names two nodes, and the archive has three servers, but the loss of one disk takes them all.

**Cause.** One machine runs them all, in one folder.

**Fix.** No program can make sound outlast its only disk. The pages already said that all is on one machine. Now `host` says so at each start, and so do the README and the reference of `saved`. `--hosts` spreads the archive.

**Cost.** None.

**Test.** `tests/field/test_spreading.py`
