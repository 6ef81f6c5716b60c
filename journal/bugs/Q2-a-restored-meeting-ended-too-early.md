# Q2: A restored meeting was deleted with 200, and its sound stayed

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** In the seeded stories, after two restores of the proxy's folder, a meeting was listed as closed at the moment
it opened. Deleting it answered 200 and erased nothing. In another, it left the meeting's second part.

**Cause.** An open meeting of an old folder ended at the earliest opening of any meeting with a later order. That could be an
earlier meeting, or one after which it had gone on.

**Fix.** It ends at its own close if the register has that, and otherwise at the first opening since it was last known to be open.

**Test.** `tests/proxy/test_old_folders.py::test_a_restored_meeting_is_deleted_whole_though_an_earlier_one_had_later_orders`,
`tests/proxy/test_old_folders.py::test_a_restored_meeting_is_deleted_whole_though_it_once_went_on_after_another`,
`tests/proxy/test_old_folders.py::test_a_meeting_that_went_on_after_a_restore_is_deleted_whole_after_a_restart`

**Cost.** A meeting that went on after another spans that one, so deleting it raises a doubt.
