# Q14: Deleting a restored meeting took the end of a forgotten one

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** In the seeded stories, the folder was restored during a later meeting, which went on until the gateway had been told to mute.
Deleting the restored meeting destroyed that last fifth of a second.

**Cause.** The blind span ended at the gateway's first answer, and not when it had obeyed.

**Fix.** It lasts for as long as a presumed mute may have been missed.

**Test.** `tests/proxy/test_old_folders.py::test_deleting_a_restored_meeting_spares_a_forgotten_one_that_went_on_until_the_gateway_was_told`

**Cost.** Sound in that time makes a doubt.
