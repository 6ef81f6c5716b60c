# K5: A restore erased a meeting that was held while the archive was away

State: fixed

Found by: the review of 0b20f5c, in its part on the trial patches.

**How it showed.** The first fix for B2 asked the archive whether the folder was old. It had not been told of a meeting that
began and ended in its absence.

**Cause.** The archive's silence was taken for proof.

**Fix.** The register is told of every meeting as soon as it answers. If the proxy died before that, the register's silence
proves nothing without the gateway's word too, so the sound is in doubt.

**Test.** `tests/proxy/test_destroying.py::test_a_meeting_that_the_archive_hears_of_late_is_spared_with_no_doubt`,
`tests/proxy/test_destroying.py::test_a_meeting_that_only_its_sound_bears_witness_to_is_withheld_until_a_person_decides`

**Cost.** As [B2](B2-D1-a-restore-erased-later-meetings.md).
