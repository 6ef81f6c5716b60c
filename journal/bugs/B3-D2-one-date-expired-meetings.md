# B3, D2: One wrong date expired every meeting

State: fixed

Found by: the review of 0b20f5c, in its parts on saving and on security.

**How it showed.** The proxy or a gateway started once with its date a year ahead. A meeting that was to be kept for 90 days was
erased within seconds.

**Cause.** Expiry compared one clock's date with the close's. A clock that was behind at the close did the same once it was
mended.

**Fix.** A meeting expires when a proxy has run for its retention since the close. At first the dates of several machines counted too, until [M31](M31-clocks-that-leap-together.md). If only the dates say so, it is withheld, with an alarm, until
`micmesh meeting settle`.

**Test.** `tests/proxy/test_destroying.py::test_one_wrong_clock_neither_expires_a_meeting_nor_withholds_it`,
`tests/proxy/test_destroying.py::test_on_one_machine_a_date_that_has_jumped_only_withholds_a_meeting`,
`tests/proxy/test_restoring.py::test_a_date_that_is_a_year_ahead_deletes_no_meeting`

**Cost.** One machine cannot tell a wrong date from having been off. If it is switched off between meetings, each meeting is
withheld on time, but leaves the disks only when a person confirms that, or the machine has run for long enough. The folder has
`uptime.json`.
