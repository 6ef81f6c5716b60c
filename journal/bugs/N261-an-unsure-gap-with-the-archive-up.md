# N261: Late frames became an unsure gap though the archive was up

State: fixed

Found by: a tester of N117's fix, with real processes.

**How it showed.** A talker was erased in a gateway's outage. Connected clients got an `unsure` gap for the outage at once, in 3 of 4 runs.

**Cause.** A new gateway has published most of an outage before the archive first answers, and took that for an archive that is away.

**Fix.** It gives the archive 4 s.

**Test.** `tests/gateway/test_late_frames.py::test_late_frames_wait_for_a_new_gateways_first_word_from_the_archive`.

**Cost.** If the archive is away then, live sound waits those 4 s.
