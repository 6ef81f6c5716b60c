# GS3: A gateway that started again during a split forgot that it was on the smaller side

State: fixed

Found by: a tester of the fixes of leading, with real processes. [GS1](GS1-GS2-two-needless-waits.md)'s fix had opened it.

**How it showed.** The larger side's gateway was down for 12 s, so the smaller side's led. When the first came back, both published.

**Cause.** A leader counted only the nodes that it had heard since its own start.

**Fix.** One that begins to lead without most nodes, because the other is down, counts the whole roster for ten minutes.

**Cost.** If the other's machine is switched off in that time, the room waits for the rest of it.

**Test.** `tests/gateway/test_restarts_in_a_split.py`.
