# Q30: A restore forgets the deletion of sound that only an absent keeper has

State: open

**How it showed.** In tracing [Q17](Q17-two-stories-left-sound-readable.md). A meeting with a blind span is deleted, with 200, while a keeper that has some of its unsaved sound is off. The proxy's folder
is put back to before the deletion, and the keeper returns. Its sound is stored, and stays.

**Cause.** In a blind span a tombstone names only the streams that are known. That others are to be watched for is noted only in the folder.

**Fix.** None was tried. The archive's register could note that a meeting is deleted. Until then, delete the meeting again after a restore.

**Test.** `tests/proxy/test_destroying.py::test_a_deletion_in_a_blind_span_outlasts_a_restore_while_a_keeper_is_off`, which is expected to fail.

**Cost.** None so far.
