# CL8: A second tab takes the place of a phone that uses POST

State: fixed

Found by: a tester of the clients and connectors

**How it showed.** Two tabs took the device from each other, and each change put it out of step.

**Cause.** All of a device's requests shared one line and one mailbox, so no run was ever a rival.

**Fix.** Only the run that is heard has a lasting line.

**Cost.** None.

**Test.** `tests/phones/test_posting.py`

**Rerun.** The second tab waited, and no second was missing.
