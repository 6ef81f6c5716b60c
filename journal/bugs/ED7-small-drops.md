# ED7: Many small drops on two devices ruined a separation

State: fixed

Found by: a tester of phones and files, at 7da82d50

**How it showed.** With one block of 128 samples in 600 lost, a quarter of the seconds were right.

**Cause.** Slips were sought by the second, and nothing noticed a device that never stayed in step.

**Fix.** Such a device is followed frame by frame (`offline/following.py`).

**Cost.** One more pass over each pair of neighbours.

**Test.** `tests/offline/test_odd_recorders.py`

**Rerun.** See [following a device](../following.md).
