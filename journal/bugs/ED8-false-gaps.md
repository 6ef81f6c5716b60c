# ED8: Steps in time stamps put silence into whole sound

State: fixed

Found by: a tester of phones and files, at 7da82d50

**How it showed.** With steps of 32 ms every 4 s, half of the seconds were right.

**Cause.** Every lasting step was believed.

**Fix.** That of [ED7](ED7-small-drops.md). What a device has too much of is taken from where it is quietest, which is the silence that was put in.

**Cost.** None more.

**Test.** `tests/offline/test_odd_recorders.py`

**Rerun.** See [following a device](../following.md).
