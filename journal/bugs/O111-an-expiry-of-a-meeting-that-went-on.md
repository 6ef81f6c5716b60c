# O111: A meeting that went on from a backup lost its first part to another folder's expiry

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), played by a developer.

**How it showed.** In seed 89283 a folder that lacked a muted meeting adopted it and let it expire, which left its sound in doubt. A newer folder was restored, and the meeting was unmuted and closed. Its first 44 frames were destroyed before the retention had passed since that close.

**Cause.** The register noted an expiry as it does an archivist's deletion, which every folder follows.

**Fix.** It says which of the two it was. An expiry is not followed if the meeting has been unmuted since.

**Test.** `tests/proxy/test_forgotten_meetings.py::test_a_meeting_that_is_unmuted_from_a_backup_is_not_destroyed_by_another_folders_expiry`.

**Cost.** **Format:** an entry has the new field `has_expired`.
