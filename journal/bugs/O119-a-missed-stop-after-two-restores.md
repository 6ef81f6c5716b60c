# O119: Sound from after a missed stop was served, after two restores and a deletion

State: open

Found by: [the seeded stories of whole meetings](../life.md), played by a developer.

**How it showed.** In seed 96768 a gateway that reached neither proxy nor archive missed a mute and a close. The folder was restored twice, and the meeting deleted, before the gateway was back. A client then got 29 frames from after the close.

**Cause.** It has not been traced. The frames begin where [N163](N163-hours-that-ran-out-with-no-witness.md)'s fix makes an erasure wait for the gateway, so that fix has most likely brought it. It stays, since N163 destroyed saved sound.

**Fix.** Reading the register's waiting pauses before any gateway has answered did not help. A fix is left to try, once it has been traced: `python -m tests.life 96768` tells the story.

**Test.** The expected failure is `tests/life/test_life.py::test_sound_from_after_a_missed_stop_is_withheld_though_the_folder_is_restored_twice_meanwhile`.

**Cost.** None.
