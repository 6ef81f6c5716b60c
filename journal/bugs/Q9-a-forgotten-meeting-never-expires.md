# Q9: A meeting that the proxy's folder lacks never expires

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** [The seeded stories](../life.md) can demand an expiry only of meetings that are still listed. One that was held after
the backup, or before the folder was lost, stays in the archive until `micmesh archive delete` or `retain` takes it.

**Cause.** Only the folder has a meeting's retention. The archive's register has its times.

**Fix.** The register has each meeting's retention. A proxy adopts the meetings that its folder lacks, withholds them by their dates, and destroys them when it has run for
their retention since. If the register lacks the close, or is unsure of the span, the sound is then in doubt. A stolen gateway can forge an entry, but it can write a tombstone too.
A meeting of which neither the folder nor the register has a word has no retention that anything could know.

The register has only the last 128 meetings, since every look reads it, and at first an earlier one never expired. Once it is full, the proxy keeps every entry in the
room's annals too (`archive/annals.py`), and follows those after each start.

**Test.** `tests/proxy/test_old_folders.py::test_a_meeting_that_a_restored_folder_lacks_expires_all_the_same`,
`tests/proxy/test_old_folders.py::test_a_meeting_of_a_lost_folder_is_withheld_by_its_date_and_takes_no_other_with_it`,
`tests/proxy/test_old_folders.py::test_a_meeting_that_a_restored_folder_lacks_expires_however_many_followed`, and the one after it.

**Cost.** An entry of the register has one more field. In a room that has held 128 meetings, each order reads the annals from every server, some 60 bytes a meeting, and rewrites a sixteenth
of them. They hold about 65,000 meetings.
