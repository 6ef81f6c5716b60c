# N462: A gateway that was behind and reached no archive was never set on, so its room stayed deaf

State: fixed

Found by: a tester of O42's fix, with real processes.

**How it showed.** A gateway booted with an old date while the archive was out of its reach. The open meeting had no frame in 45 s, until the archive was back.

**Cause.** The proxy gives no order to listen to a gateway that is behind. The gateway set its clock on only when it had stored everything, and had begun to rescue what keepers hold. Both need the archive.

**Fix.** Neither a plan that no client has had, nor a rescue that has yet to begin, holds the correction up.

**Test.** `tests/gateway/test_calendar.py::test_an_idle_leader_sets_its_clock_on_though_it_reaches_no_archive`.

**Cost.** None. A gateway that has unsaved frames still waits for the archive.
