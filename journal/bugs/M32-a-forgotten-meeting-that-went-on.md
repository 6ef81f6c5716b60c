# M32: After a restore, what was said in a forgotten meeting was erased as a missed stop

State: fixed

Found by: [a second attack on the fixes](../attacks.md#a-second-attack-on-erasures-restores-and-expiry) of erasures, restores and expiry.

**How it showed.** A backup was restored while a later meeting was open. The gateway answered once, and was cut off before it could be told to stop.
All that was said until it answered again was destroyed, though nobody had muted or closed that meeting. A seeded story lost one frame so, and a script then lost a whole stream.

**Cause.** The restored proxy stops the room anew. That stop counted as presumed only if the folder's own meeting was open, and the register had no close for it.

**Fix.** It always counts as presumed, unless the register's last meeting has closed. What follows it is withheld, and in doubt.
A forgotten meeting of which only the gateway knows, and not the register, was not tried.

**Test.** `tests/proxy/test_old_folders.py::test_a_forgotten_meeting_that_goes_on_after_a_restore_is_only_withheld`

**Cost.** After such a restore, sound from after a stop that was really missed may wait for a verdict, and the first second after the restore is not erased.
