# B5: One clock that was ahead erased all future sound

State: fixed

Found by: the review of 0b20f5c, in its part on saving.

**How it showed.** `archive delete --all` on a machine a year ahead, or such a gateway after an unconfirmed close, left a
tombstone that reached a year on. New sound was erased as it was stored.

**Cause.** A tombstone was cut at the time of whoever made it.

**Fix.** A command's deletion ends at the archive's newest frame (Q1). After the
room's clock has leapt, a missed stop's tombstones name the streams that are there. A gateway with no stream sets its clock on
past every tombstone, which also saves a room that has such a tombstone already.

**Test.**
`tests/archive/test_wrong_clocks.py::test_a_deletion_takes_all_of_the_past_and_none_of_the_future_whatever_the_archivists_date`,
`tests/archive/test_wrong_clocks.py::test_on_one_machine_a_deletion_goes_by_the_newest_frame`,
`tests/proxy/test_destroying.py::test_a_gateway_that_boots_once_a_year_ahead_erases_no_future`

**Cost.** A room in which an order was given at a date that was ahead keeps that calendar until the true time has caught up. And
`archive delete` leaves what keepers hand over later from after the newest frame.
