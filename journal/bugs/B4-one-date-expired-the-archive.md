# B4: One wrong date expired a room's whole archive

State: partly fixed

**How it showed.** The room had `retain --days 30`. A standby, or `archive scrub`, ran a year ahead, and removed fresh sound
from all three servers. On one machine the servers would have done so themselves.

**Cause.** `Union.expires_before` went by its caller's clock, and each server's `max_age` by its own.

**Fix.** Most of the servers' clocks must agree with the caller's. Servers that share a kernel or an address have no `max_age`,
and there only the time that gateways have seen pass counts. What has expired by the date alone is withheld, with an alarm,
until `retain` is run again. A gateway that is far behind all other machines is told their date, so that its sound does not
expire early.
**Open:** servers on one machine keep the `max_age` that 0b20f5c gave them until a gateway of this version has run for 30 s. So a wrong date at the
first start after an upgrade can still expire the archive. Left to try: `archive-server` takes it out of the stream's settings before NATS starts.

**Test.** `tests/archive/test_wrong_clocks.py::test_one_machines_date_expires_nothing_of_a_rooms_archive`,
`tests/archive/test_wrong_clocks.py::test_on_one_machine_a_date_that_has_jumped_only_withholds_the_archive`,
`tests/archive/test_wrong_clocks.py::test_on_one_machine_no_server_drops_sound_by_its_own_date_or_confirms_one`,
`tests/archive/test_wrong_clocks.py::test_an_archivists_date_expires_nothing`.
The expected failure is `tests/archive/test_wrong_clocks.py::test_on_one_machine_a_server_does_not_start_with_the_max_age_that_an_earlier_version_gave_it`. It shows the setting, and moves no clock.

**Cost.** With a retention, each look asks the servers' time too. The rules have a vouched date. On one machine, a room with no
gateway expires only when `retain` is run.
