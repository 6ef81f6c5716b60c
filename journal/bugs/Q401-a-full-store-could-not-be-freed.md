# Q401: A full store could not be freed by deleting

State: fixed

Found by: [trying to break the archive](../breaking-the-archive.md).

**How it showed.** A short erasure waited for room to rewrite its object. From then on, deleting a later day freed nothing, and that sound stayed too.
A store that took no byte at all could not be freed by any deletion.

**Cause.** A sweep went through the days in order and ended at its first failure. It also wrote its list of erasures before it deleted anything.

**Fix.** A failure stops only its own slot or day, unless the store is away. If the list is refused, what goes whole is deleted first.

**Test.** `tests/archive/test_store_mishaps.py::test_a_full_store_is_freed_by_a_deletion_though_an_earlier_erasure_waits_for_room`.
