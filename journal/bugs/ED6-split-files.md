# ED6: Devices that split their files give false talkers

State: open

Found by: a tester of phones and files, at 7da82d50

**How it showed.** With files of 3 or 10 s there are four or five files for three talkers.

**Cause.** Each file is placed by itself, and one of under 2 s is dropped.

**The fix to try.** Join a device's consecutive files before they are aligned, if they share no sound with each other.

**Test.** `tests/offline/test_odd_recorders.py`, as a strict expected failure. No fix has been tried yet.
