*Current.*

# The check of the promises for 0.5

It is [the same check](promise-checks.md) as before, by somebody who wrote none of the system. The seeds are 751001 to 751004, and were written down beforehand. Each is played once.

Seed 751001 found [PR1](bugs/PR1-a-stall-moved-an-erasure-back.md).
