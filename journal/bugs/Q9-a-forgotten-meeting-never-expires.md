# Q9: A meeting that the proxy's folder lacks never expires

State: partly fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** [The seeded stories](../life.md) can demand an expiry only of meetings that are still listed. One that was held after
the backup, or before the folder was lost, stays in the archive until `micmesh archive delete` or `retain` takes it.

**Cause.** Only the folder has a meeting's retention. The archive's register has its times.

**Fix.** The register has each meeting's retention. A proxy adopts the meetings that its folder lacks, withholds them by their dates, and destroys them when it has run for
their retention since. If the register lacks the close, or is unsure of the span, the sound is then in doubt. A stolen gateway can forge an entry, but it can write a tombstone too.
A meeting of which neither the folder nor the register has a word has no retention that anything could know.

**Open:** the register has only the last 128 meetings. An earlier one that the folder lacks never expires, nor does one that an earlier version noted with no retention. A
fix is left to try for the first: keep older entries apart from the rules, which every look reads.

**Test.** `tests/proxy/test_old_folders.py::test_a_meeting_that_a_restored_folder_lacks_expires_all_the_same`,
`tests/proxy/test_old_folders.py::test_a_meeting_of_a_lost_folder_is_withheld_by_its_date_and_takes_no_other_with_it`.
The expected failure is `tests/proxy/test_old_folders.py::test_a_meeting_that_a_restored_folder_lacks_expires_however_many_followed[128]`.

**Cost.** An entry of the register has one more field.
