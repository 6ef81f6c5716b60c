# O118: Sound that an unseen step dated after a forgotten meeting's close outlives its retention

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), played by a developer.

**How it showed.** In seed 96585 a gateway came to date its sound a day ahead, out of the proxy's reach. The meeting was closed, and the folder was lost. The meeting expired, and its last 100 frames stayed.

**Cause.** Those frames are dated after the close, which the proxy only reckoned. The folder knew that, and would have put them in doubt. A meeting that is adopted from the register has only its span.

**Fix.** The entry's `missed_from` shows that no gateway confirmed the close. So an adoption puts the sound from then to the next opening, or to the present, in doubt: it is withheld, with an alarm.

**Test.** `tests/proxy/test_forgotten_meetings.py::test_a_forgotten_meeting_expires_with_the_sound_that_an_unseen_step_has_dated_after_its_close`.

**Cost.** A person must settle that sound, since it may be of a meeting that no register has.
