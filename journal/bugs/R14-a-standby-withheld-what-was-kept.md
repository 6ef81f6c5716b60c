# R14: A standby went on withholding sound that a person had decided to keep

State: fixed

Found by: [an attack on the fixes](../attacks.md#mutes-and-closes) of mutes and closes.

**How it showed.** A meeting had a doubt and a finished erasure. After `settle --keep`, the standby still held the doubt, and
would have sent a `gap` for it after a takeover. The fix of R2 caused this, and no release had it.

**Cause.** A standby was told all that the leader is, and only the leader was told what had been released.

**Fix.** A standby is told only of finished erasures. It learns the rest when it is followed, before any client is let
through.

**Test.** `tests/proxy/test_missed_mutes.py::test_sound_that_was_in_doubt_and_is_kept_is_not_withheld_by_the_standby`.

**Cost.** None.
