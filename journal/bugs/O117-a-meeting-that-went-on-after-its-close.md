# O117: A deletion leaves the part of a meeting that went on from another backup

State: open

Found by: [the seeded stories of whole meetings](../life.md), played by a developer.

**How it showed.** In seed 95173 a closed meeting was restored from a backup in which it was open, and was unmuted. A backup from just after its first close was restored later. Its deletion was answered with 200, and left the 180 later frames readable.

**Cause.** A deletion reaches to the folder's own close. The register shows that the meeting went on, but only a meeting that the folder has open is ended by the register.

**Fix.** None has been tried. A fix is left to try: at the deletion or expiry, put the time from the folder's close to the register's end in doubt. Other meetings may lie in it, so the meeting's own span must not grow.

**Test.** The expected failure is `tests/proxy/test_forgotten_meetings.py::test_a_deletion_is_not_called_done_if_the_meeting_went_on_from_another_backup`.

**Cost.** None.
