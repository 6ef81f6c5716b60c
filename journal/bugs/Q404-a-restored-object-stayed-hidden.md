# Q404: An object that was put back from a backup still read as damaged

State: fixed

Found by: [trying to break the archive](../breaking-the-archive.md).

**How it showed.** After the recipe in the manual, history still had the gap, until the object was next checked.

**Cause.** The mover remembered bad chunks by the object's name, and left them out of its listings.

**Fix.** It reads such a chunk again before it leaves it out.

**Test.** `tests/archive/test_store_mishaps.py::test_a_backups_object_is_read_as_soon_as_it_is_put_back`.
