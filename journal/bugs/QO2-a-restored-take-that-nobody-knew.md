# QO2: A restored meeting was not listed, and nothing deleted it

State: fixed

Found by: a tester of the operator's tools.

**How it showed.** A meeting was open at a backup, and its stored sound was all in the same block of four minutes as the meeting before. After the restore and `scrub` it was not listed, and not in doubt. `archive delete --all --yes` exited with 0, and left 252 of its frames.

**Cause.** `scrub` looked for unknown takes only in a block that no known extent touched. Deletions and retentions go by the takes that the ledger knows.

**Fix.** `scrub_day` holds each slot's pages against the extent of that slot's own take. A slot of several takes is always read. And `delete` of a span reads it again before it says that it is deleted: frames that are left make it exit with 1, and name `scrub`.

**Cost.** `delete` reads its span once more, which is then nearly empty. `scrub` lists the segments of a few more blocks.

**Test.** `tests/archive/test_restored_stores.py`: the two tests of an unknown take.
