# RI3: A file whose true rate changed partway gave a talker several files

State: fixed

Found by: a tester of real recordings, at f19b7a90

**How it showed.** Seven files for three talkers. The header had no trace of the change.

**Cause.** Other rates were tried only on a file that matched nothing at all.

**Fix.** [Each stretch that matches nothing is tried at the common rates](../changing-rates.md), and a vote says who is right at each moment.

**Cost.** The takes are matched once more. Reading and aligning a folder of 40 s that has such a file took 1 to 15 s.

**Test.** `tests/offline/test_changing_rates.py`
