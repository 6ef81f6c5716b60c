# O119: Sound from after a missed stop was served, after two restores and a deletion

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), played by a developer.

**How it showed.** In seed 96768 a gateway that reached neither proxy nor archive missed a mute and a close. The folder was restored twice, and the meeting deleted, before the gateway was back. A client then got 29 frames from after the close.

**Cause.** The erasure of that pause waited for the gateway ([N163](N163-hours-that-ran-out-with-no-witness.md)), and only the register knew of it. The restored proxy deleted the meeting, and called it gone. It then passed over the waiting pauses of a meeting that was gone.

**Fix.** It takes them up all the same, and their sound is in doubt. A first attempt, to read them before any gateway has answered, did not help.

**Test.** `tests/life/test_life.py::test_sound_from_after_a_missed_stop_is_withheld_though_the_folder_is_restored_twice_meanwhile`.

**Cost.** After a restore, a pause that somebody has settled may be in doubt again.
