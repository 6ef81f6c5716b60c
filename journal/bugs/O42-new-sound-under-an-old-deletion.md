# O42, N103: New sound with an old date falls under an old deletion

State: partly fixed

Found by: its developer, while mending O40.

**How it showed.** As in [O40](O40-an-expiry-takes-new-sound-by-its-date.md), on virtual time, after `archive delete --all`. The new frames were published, never called saved, and erased. A deleted meeting does the same to sound that is dated within it.

**Cause.** A tombstone names sound by its date. A gateway dates nothing under one that it knows of, but it knew of them only from the archive.

**Fix.** Every gateway, a standby too, keeps on its disk how far the deletions reach, and sets its clock past that (`gateway/failover/deleted_date.py`).
At first a write that a full disk refused was not tried again (N103, found by a tester of this fix). It now is, every 5 s.

It still happens if that disk is lost too, or the gateway has not run since the deletion, together with all of these: the gateway's date is behind, the proxy's folder is lost or old, every node has rebooted, and the archive is away.
Fixes are left to try: a gateway could keep the date of the newest frame that leaves its journal, and the nodes could keep that date as well. They would then need a way to forget one that a clock had put far ahead.
If no disk remembers, such frames look just like those of a gateway that recorded the deleted meeting and never reached the archive, which must go.

**Test.** `tests/gateway/test_expiry.py::test_a_gateway_that_boots_with_an_old_date_puts_no_new_sound_under_a_deletion`, whose case `empty` is expected to fail, `test_a_gateway_notes_a_deletion_once_its_disk_has_room_again`,
`test_a_standby_notes_how_far_the_deletions_reach`, and `test_a_gateway_that_was_off_at_a_deletion_puts_no_new_sound_under_it`, which is expected to fail too.

**Cost.** **Format:** a gateway's folder has the new file `deleted-until`, which grows by 44 bytes with each deletion. To begin a room anew with an earlier date, empty its gateways' folders as well as its archive.
