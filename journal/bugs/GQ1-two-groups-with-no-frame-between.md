# GQ1: Two `groups` could go out with no frame between them

State: fixed

Found by: a seeded test, when [a change of timing](../delay.md) shifted it.

**How it showed.** A client got two `groups` 90 ms apart, and no frame between them. If it had then resumed by its frames alone, nothing would have shown which of them it had seen.

**Cause.** `groups` go out once the archive has them. A frame that left meanwhile was counted as following them, unless a whole step came before the archive's answer. A steady gateway takes few of those.

**Fix.** A frame counts only if no `groups` are waiting.

**Test.** `tests/gateway/test_saving.py::test_a_frame_that_leaves_while_groups_wait_for_the_archive_does_not_follow_them`.
