# GA4: A backup that is restored under another archive token brings revoked tokens back

State: fixed

Found by: a tester of the archive's fixes, on real processes

**How it showed.** A backup was restored with another archive token than it was written with, as after a change or a slip.
An owner's token that had been revoked before the backup got 200, and opened a meeting. `scrub` said "0 frames lost", and exited with 0. `store_down` was raised.

**Cause.** `OrderCopies._list_the_store` passes over objects whose key it lacks. So `KeepOrders` succeeds, and the store counts as read.

**Fix.** The store counts as unread while any meeting's orders are only under a key that the server lacks.

**Cost.** Tokens get 503 until the server has had the right one.

**Rerun.** The tester's script no longer showed it, once.

**Test.** `tests/stored/test_unread_stores.py::test_a_backup_under_another_archive_token_brings_back_no_revoked_token`
