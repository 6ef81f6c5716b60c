# M70: An unseen step of the clock dated one meeting's sound into the next, which destroyed it

State: fixed

Found by: [an independent attack on the fixes](../attacks.md#counted-time-and-the-register) of expiry and restores.

**How it showed.** In attacking M54's fix. A gateway set its clock on by 8 s, or by a day, while the proxy could not reach it. One meeting was closed and the next opened.
When the second expired, the first one's last sound went with it. In the same way, what was said in a missed mute was dated after the unmute, and served.
And the first meeting's deletion was answered with 200 while its sound was on the disks.

**Cause.** The proxy reckons the room's time while no gateway answers. It doubted only what lay between such a stop and the next order to listen.

**Fix.** A meeting's file notes that the room stopped and went on since the last answer. If the next answer shows a step, all its sound since then is withheld, and in doubt.
After a restart, it is enough that the gateway has not led all along. Until that answer, a meeting that opened meanwhile is not erased. A deletion gets 503 while a new term has sound after a reckoned close.

**Test.** `tests/proxy/test_old_folders.py::test_a_meeting_takes_none_of_the_last_ones_sound_that_an_unseen_step_has_dated_into_it`,
`tests/proxy/test_old_folders.py::test_what_was_said_in_a_missed_mute_is_withheld_if_an_unseen_step_has_dated_it_after_the_unmute`,
`tests/proxy/test_old_folders.py::test_a_deletion_is_not_called_done_if_an_unseen_step_has_dated_sound_after_the_close`.

**Cost.** Such sound needs a verdict, and one doubt may hold sound of both sides of the stop. A meeting's file has `reckoned_from`.
