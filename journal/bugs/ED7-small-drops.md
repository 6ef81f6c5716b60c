# ED7: Many small drops on two devices ruin a separation

State: open

Found by: a tester of phones and files, at 7da82d50

**How it showed.** With one block of 128 samples in 600 lost, a quarter of the seconds are right.

**Cause.** Slips are sought by the second, and nothing notices a device that never stays in step.

**The fix to try.** Measure how steady each device's offset is once all is mended. Leave an unsteady one out, and say so.

**Test.** `tests/offline/test_odd_recorders.py`, as a strict expected failure. No fix has been tried yet.
