# O41: Keepers that had been off brought back sound that had expired

State: fixed

Found by: its developer, while mending O40.

**How it showed.** On virtual time, a room was switched off just after a meeting, which then expired. The keepers were switched on after the gateway and the other nodes. All 52 frames were in the archive again, for one more retention.

**Cause.** A keeper offers its frames before the next order to erase comes round. The gateway gave them no `saved`, but left it to the archive's writer to take out their sound, and that knew only of deletions.

**Fix.** The writer also takes out what has expired of that stream's term ([O40](O40-an-expiry-takes-new-sound-by-its-date.md)).

**Test.** `tests/gateway/test_expiry.py::test_keepers_that_were_off_bring_back_no_sound_that_has_expired`.

**Cost.** None beyond O40's.
