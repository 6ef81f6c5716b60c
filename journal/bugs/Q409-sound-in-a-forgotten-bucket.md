# Q409: Sound can be left in a bucket that no erasure reaches

State: fixed

Found by: [trying to break the archive](../breaking-the-archive.md).

**How it showed.** A server whose bucket has objects starts with another `--store`. If they were copied and not moved, nothing tells of the old ones, and no erasure reaches them.

**Cause.** Only a folder was checked before it was left ([Q405](Q405-sound-in-a-forgotten-folder.md)). The old bucket may be away for good, or need credentials that the server no longer has.

**Fix.** A server lists the old bucket before it leaves it. It refuses to start if that has an object, or cannot be listed. The message names the file to remove
if the bucket is gone for good, or only its address has changed.

**Test.** `tests/archive/test_store_mishaps.py::test_a_bucket_that_still_has_sound_is_not_left_for_another_store`, against SeaweedFS, and
`tests/archive/test_store_mishaps.py::test_a_bucket_that_cannot_be_checked_is_left_only_on_a_persons_word`.
