# O117: A deletion left the part of a meeting that went on from another backup

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), played by a developer.

**How it showed.** In seed 95173 a closed meeting was restored from a backup in which it was open, and was unmuted. A backup from just after its first close was restored later. Its deletion was answered with 200, and left the 180 later frames readable.

**Cause.** A deletion reached to the folder's own close. The register shows that the meeting went on, but only a meeting that the folder has open is ended by the register.

**Fix.** The folder notes the register's later end. At the deletion or expiry, sound from its own close to then is put in doubt. Other meetings may lie in that time, so the meeting's own span does not grow.

**Test.** `tests/proxy/test_forgotten_meetings.py::test_a_deletion_is_not_called_done_if_the_meeting_went_on_from_another_backup`.

**Cost.** Those other meetings are withheld too, until a person has decided. **Format:** a meeting's file has the new field `went_on_until`.
