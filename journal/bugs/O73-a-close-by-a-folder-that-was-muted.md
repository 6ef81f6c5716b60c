# O73: What was said after a missed close was served, if an old folder took the room for muted

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), seed 83117, played by the developer of N116's fix.

**How it showed.** A folder from during a mute was restored, while the proxy reached neither gateway nor archive. The meeting was closed, and the next opened. The gateway then served 28 frames from between the two.

**Cause.** A close of a muted meeting is no new stop, so nothing watched whether it was missed. But the room had been unmuted since the backup.

**Fix.** When the proxy learns of later orders, any sound from such a close to the next opening is withheld, and in doubt.

**Test.** `tests/proxy/test_old_folders.py::test_a_missed_close_is_withheld_though_the_old_folder_took_the_room_for_muted`.

**Cost.** Such sound needs a verdict.
