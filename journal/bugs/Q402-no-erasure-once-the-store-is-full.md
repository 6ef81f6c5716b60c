# Q402: Once a folder had filled its disk, no short erasure could finish

State: fixed

Found by: [trying to break the archive](../breaking-the-archive.md).

**How it showed.** With 59 MB free on a real disk, deleting 10 s failed with `its disk is full`. The object had 7 MB.

**Cause.** Moving stops at 64 MB free, which is where every filling disk ends up, and an erasure's rewrite had the same limit.

**Fix.** A write that erases gives its room back, so it needs only three times its own size.

**Test.** `tests/archive/test_store_mishaps.py::test_an_erasure_may_use_the_room_that_moving_leaves_free`.
