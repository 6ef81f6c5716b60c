# ST5: A meeting listed moments as erased whose sound was kept and served

State: fixed

Found by: [the independent check of the promises](../promise-checks.md#seeds-581003-to-581005), with seed 581004.

**How it showed.** After a talker's erasure, `erased` had 44.7 to 62.4 s. The archive kept 247 audible frames of that time, and a reader of history got them (P62, P63). None was of the erased talker's streams.

**Cause.** Two gateways had led in turn, and nothing showed their clocks to agree. Each family of clocks is searched by itself, and whatever it lacks is erased from its own takes.
A take is searched from the start of its first page until some time after its last frame. So each erased, from itself, the time that only the other had. `erased` joins all takes.

**Fix.** A moment that one family lacks, and that another's search has spared, is withheld in the first and not erased. If sound of it turns up there later, a person decides.

**Test.** `tests/life/test_wrong_dates.py::test_no_moment_is_listed_as_erased_that_a_take_of_another_clock_has_kept`. The room of seed 581004 was not played again.

**Cost.** None that was seen.
