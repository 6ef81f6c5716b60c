# KU10: An erasure can wait minutes for saving

State: open

Found by: the check of the promises (seed 863101)

**How it showed.** One had not ended 79 s after its order, and others waited for 85 and 108 s. The talker's sound is withheld meanwhile.

**Cause.** It destroys only once saving has caught up ([ST6](ST6-an-erasure-waits-for-the-second-look.md)). Why that took so long was not traced. [RC1](RC1-one-missed-close-and-nothing-was-saved-again.md), which is fixed, gave the same line in the log.

**Left to try.** Play that seed again. Bound the wait as for [WD4](WD4-an-erasure-waits-for-ever-for-a-dead-server.md).

**Test.** None. Nothing is known that brings it about every time.
