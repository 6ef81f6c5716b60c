# Q9: A meeting that the proxy's folder lacks never expires

State: open

**How it showed.** [The seeded stories](../life.md) can demand an expiry only of meetings that are still listed. One that was held after
the backup, or before the folder was lost, stays in the archive until `micmesh archive delete` or `retain` takes it.

**Cause.** Only the folder has a meeting's retention. The archive's register has its times.

**Fix.** None was tried. The register could carry the retention, and a proxy could take such meetings back from it. But a stolen
gateway can write to its room's register, so that must make a doubt for a person, and never a tombstone.

**Test.** `tests/proxy/test_old_folders.py::test_a_meeting_that_a_restored_folder_lacks_expires_all_the_same`, which is expected to fail.

**Cost.** None so far.
