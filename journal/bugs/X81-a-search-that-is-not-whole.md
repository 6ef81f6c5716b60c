# X81: A search misses new lines, and says that it is whole

State: fixed

Found by: [the check of the promises](../promise-checks.md#the-checks-of-04), seed 960011.

**How it showed.** A closed meeting's transcript had just been completed. At the same proxy, five searches for its words found nothing, with `whole` true. Later ones found them.

**Cause.** `Index.is_whole` counts neither a change that the index has yet to notice, nor up to 16 meetings that it has noticed and not checked. It drops a stale row before it lists the meeting as due.

**Fix.** The index is whole only if no closed meeting has changed since its row was checked.

**Test.** `tests/proxy/test_search_after_a_change.py::test_a_search_finds_a_correction_or_says_that_it_is_not_whole`
