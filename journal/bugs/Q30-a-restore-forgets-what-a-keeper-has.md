# Q30: A restore forgets the deletion of sound that only an absent keeper has

State: fixed

Found by: not recorded; it showed while Q17 was traced.

**How it showed.** In tracing [Q17](Q17-two-stories-left-sound-readable.md). A meeting with a blind span is deleted, with 200, while a keeper that has some of its unsaved sound is off. The proxy's folder
is put back to before the deletion, and the keeper returns. Its sound is stored, and stays.

**Cause.** In a blind span a tombstone names only the streams that are known. That others are to be watched for is noted only in the folder.

**Fix.** The archive's register notes that a meeting is deleted, and whether more of its sound may turn up. The deletion is not answered with 200 before that.
A proxy whose folder lacks it vets the span again, and watches it.

**Test.** `tests/proxy/test_destroying.py::test_a_deletion_in_a_blind_span_outlasts_a_restore_while_a_keeper_is_off`.

**Cost.** An entry of the register has two more fields. After a restore, sound that a person has spared there can be in doubt once more.
