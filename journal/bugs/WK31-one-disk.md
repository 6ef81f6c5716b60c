# WK31: Under plain `micmesh host`, nothing said that every copy is on one disk

State: fixed

Found by: a reader of the promises.

**How it showed.** `saved` names two nodes, and the archive has three servers, but the loss of one disk takes them all.

**Cause.** One machine runs them all, in one folder.

**Fix.** No program can make sound outlast its only disk, so that stays a limit. The pages, `host` at each start, the README and the reference of `saved` say so, and a room's status has `one_machine`. `saved` itself is unchanged: it says only who has synced a frame. `--hosts` spreads the archive.

**Cost.** None.

**Test.** `tests/field/test_spreading.py`, `tests/proxy/test_one_machine.py`
