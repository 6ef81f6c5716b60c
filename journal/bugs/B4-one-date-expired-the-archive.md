# B4: One wrong date expired a room's whole archive

State: fixed

Found by: the review of 0b20f5c, in its part on saving.

**How it showed.** The room had `retain --days 30`. A standby, or `archive scrub`, ran a year ahead, and removed fresh sound
from all three servers. On one machine the servers would have done so themselves.

**Cause.** `Union.expires_before` went by its caller's clock, and each server's `max_age` by its own.

**Fix.** Dates only withhold, and [the room's count](Q15-retention-of-sound-dated-behind.md) destroys. No server is given a `max_age`, and `archive-server` takes an earlier
version's out of the stream's settings on the disk before NATS starts.

**Test.** `tests/archive/test_wrong_clocks.py::test_one_machines_date_expires_nothing_of_a_rooms_archive`,
`tests/archive/test_wrong_clocks.py::test_dates_that_have_all_jumped_only_withhold_the_archive`,
`tests/archive/test_wrong_clocks.py::test_an_archivists_date_expires_nothing`,
`tests/archive/test_wrong_clocks.py::test_a_server_does_not_start_with_the_max_age_that_an_earlier_version_gave_it`. The last shows the setting, and moves no clock.

**Cost.** A room with no gateway expires only when `retain --yes` is run. `archive/max_age.py` knows how NATS checks its settings, which its test would show to have changed.
