# B2, D1: Restoring the proxy's folder erased every meeting since the backup

State: fixed

Found by: the review of 0b20f5c, in its parts on saving and on security.

**How it showed.** One node had not confirmed Monday's close. That backup was restored on Tuesday, and Tuesday's 158 frames
became 0. A meeting that was open in the backup took all later ones when it was deleted.

**Cause.** Every start of the proxy counted as a missed stop, which was erased up to the present. A meeting's span was all that
its tombstone named.

**Fix.** The time from a folder's last note to the gateway's first answer is a blind span. The archive has a register of
meetings, from which an old folder learns when its meeting really closed. Unless the gateway and the register both show that the
folder is current, a tombstone there names the meeting's own streams, and other sound is withheld until a person decides. A
backup that is only copied over the folder is treated alike. Tombstones that name a meeting were considered: frames do not carry
theirs, and a successor makes new streams for an earlier meeting's sound.

The test of whole meetings then found three more ways. A restored meeting listed a later one's talkers, so a named stream is vetted too.
A mute that the proxy only presumed erased sound, and now makes a doubt. And an erasure of no length took a frame.

**Test.** `tests/proxy/test_destroying.py::test_a_restored_meeting_ends_when_it_really_did_and_takes_no_later_one`,
`tests/proxy/test_destroying.py::test_a_backup_that_is_copied_over_the_folder_harms_no_meeting_that_it_lacks`,
`tests/proxy/test_restoring.py::test_a_meeting_that_was_open_in_the_backup_is_deleted_alone`

**Cost.** The archive's rules have up to 128 entries more, about 5 kB, which every look reads; its time was not measured.
If a talker first spoke while the proxy was down, and the room's gateway was replaced too, deleting that meeting needs a person.
