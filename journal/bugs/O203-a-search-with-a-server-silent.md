# O203: An erasure destroyed other talkers' sound that only a silent server had

State: fixed

Found by: a tester, by reading. A developer reproduced it on virtual time.

**How it showed.** One server was cut off while a talker spoke. Then the second was wiped and the third went off. Erasing another talker was answered with 200, and destroyed all that the first had said.

**Cause.** A search takes every moment that it finds no sound of for the erased talker's. It ignored that the pages were in doubt.

**Fix.** The search fails on such a page, or if it finds no page of a time that is in such doubt. The erasure waits, with the answer 503, and the talker is withheld meanwhile.

**Test.** `tests/proxy/test_destroying.py::test_an_erasure_takes_no_other_talkers_sound_that_only_a_silent_server_has`.

**Cost.** While one server is silent and another cannot vouch for the meeting, no talker is erased until the first is back or replaced.
