# ED8: Steps in time stamps put silence into whole sound

State: open

Found by: a tester of phones and files, at 7da82d50

**How it showed.** With steps of 32 ms every 4 s, half of the seconds are right.

**Cause.** Every lasting step is believed.

**The fix to try.** Keep short gaps only if the device is steadier with them, by the measure that ED7 needs.

**Test.** `tests/offline/test_odd_recorders.py`, as a strict expected failure. No fix has been tried yet.
