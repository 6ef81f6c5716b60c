# Q409: Sound can be left in a bucket that no erasure reaches

State: open

Found by: [trying to break the archive](../breaking-the-archive.md).

**How it showed.** A server whose bucket has objects starts with another `--store`. If they were copied and not moved, nothing tells of the old ones, and no erasure reaches them.

**Cause.** Only a folder is checked before it is left ([Q405](Q405-sound-in-a-forgotten-folder.md)). The old bucket may be away for good, or need credentials that the server no longer has.

**Until then.** Empty the old bucket after the change. [The manual](../../docs/store.md) says that it is not checked.

**Test.** `tests/archive/test_store_mishaps.py::test_a_bucket_that_still_has_sound_is_not_left_for_another_store`, a strict expected failure.
