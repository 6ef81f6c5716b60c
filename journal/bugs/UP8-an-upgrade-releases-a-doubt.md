# UP8: An upgrade with an empty folder released sound that was in doubt

State: fixed

Found by: a tester of the operator's procedures, on real processes

**How it showed.** With 419c8d74, others' sound was in doubt for an erased talker's voice. After `micmesh upgrade` with an empty `--state`, it was exported.

**Cause.** Only the folder had that doubt. For an erasure that only the archive's register has, the upgrade doubted the talker's own stream alone.

**Fix.** Nothing says how such an erasure was settled, so all of the meeting up to it is in doubt. Such a meeting still lists no talkers.

**Cost.** A person must settle one doubt for each such meeting, even if its erasure had been complete.

**Test.** `tests/stored/test_lost_erasures.py`.
