# M54: A missed close took the meeting itself, whose clock had been set on unseen

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** Seed 73021 of [the stories](../life.md). A gateway that was a day behind set its clock right while the proxy could not reach it. The proxy dated a close by the old time, and then erased the 244 frames from before it as missed.

**Cause.** While no gateway answers, the proxy reckons the room's time. If the clock has stepped on meanwhile, sound from before a stop is dated after it.

**Fix.** Only a new term can have another clock. So a stop that was reckoned erases no span in which such a term has sound, until a gateway has answered.
If that answer shows a step of over a second, the stop counts as presumed. What follows it is withheld, and in doubt.
That left the room's next span of listening unguarded: [M70](M70-an-unseen-step-dates-sound-into-the-next-meeting.md).

**Test.** `tests/proxy/test_old_folders.py::test_a_stop_does_not_take_what_was_said_before_it_by_a_clock_that_had_stepped_unseen`.

**Cost.** Such sound needs a verdict. While no gateway answers it stays, and the archive's own token can read it.
