# T50: A power cut could take back an export, a revocation or an erasure

State: fixed

Found by: not recorded; it showed on a model of a disk.

**How it showed.** On a model of a disk that keeps only what was synced, an export that had exited with 0 was gone, so whoever then deleted the meeting had neither.
The roster from before a revocation came back, and so did a log that a node had erased. `micmesh host --hosts` removed two local servers while its note of the other machines
could still be lost, and emptied that note at every start. No real power was cut.

**Cause.** Those files, or their folders, were never synced.

**Fix.** `micmesh.durable` syncs each before the job counts as done, with any folders that an export had to make. A file system that syncs no folders is borne with: at first it had the finished export thrown away.

**Test.** `tests/test_power_cuts.py`.

**Cost.** An export waits for its disk, and a node syncs once more for each file that it removes. Neither was measured. A roster's file is now readable only by its owner.
