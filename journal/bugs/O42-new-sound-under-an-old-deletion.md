# O42, N103: New sound with an old date falls under an old deletion

State: partly fixed

Found by: its developer, while mending O40.

**How it showed.** As in [O40](O40-an-expiry-takes-new-sound-by-its-date.md), on virtual time, after `archive delete --all`. The new frames were published, never called saved, and erased. A deleted meeting does the same to sound that is dated within it, as in seed 90203 of [the stories](../life.md), and so does an erased pause, as in seeds 91805 and 93087.

**Cause.** A tombstone names sound by its date. A gateway dates nothing under one that it knows of, but it knew of them only from the archive.

**Fix.** Every gateway and every node keeps on its disk how far the room's meetings, pauses and deletions reach (`protocol/reached_date.py`). A gateway sets its clock past its own date, and past that of most nodes.
At first a write that a full disk refused was not tried again (N103, found by a tester of this fix). It now is, every 5 s.
A station that has listened by one clock since before a stop keeps the date at which it hears of that stop, however late. And the proxy reads how far the tombstones reach, and lets no gateway listen that is behind them.

It still happens if all of these hold: the gateway's date is behind, neither it nor the proxy reaches the archive, the proxy's folder is lost or old, every node has rebooted, and the stations' disks are lost or were off at the end of what is deleted.
For that no fix is possible. Every disk and clock is then the same as if this gateway had recorded the deleted meeting itself, and never reached the archive. That sound must go.

**Test.** `tests/gateway/test_expiry.py::test_a_gateway_that_boots_with_an_old_date_puts_no_new_sound_under_a_deletion`, whose case `empty` loses every disk and is expected to fail, `test_a_gateway_notes_a_deletion_once_its_disk_has_room_again`,
`test_a_standby_notes_how_far_the_deletions_reach`, `test_a_gateway_puts_no_new_sound_under_the_erasure_of_a_close_that_it_had_missed`, `test_a_gateway_that_never_learnt_of_a_pauses_erasure_puts_no_new_sound_under_it`, `test_a_gateway_that_was_off_at_a_deletion_puts_no_new_sound_under_it`, which empties every disk and is expected to fail too, `test_a_gateway_that_was_off_at_a_meetings_deletion_still_has_the_date_of_its_close`, `test_a_station_that_hears_of_a_stop_very_late_keeps_that_date_unless_the_clock_has_stepped` and `test_a_gateway_with_an_empty_disk_learns_from_the_nodes_how_far_the_last_meeting_reached`.
The proxy's is `tests/proxy/test_old_folders.py::test_a_gateway_with_an_old_date_is_set_on_past_a_tombstone_that_the_folder_lacks`.

**Cost.** **Format:** each station's folder has the new file `deleted-until`, which grows by 44 bytes with each order and deletion. To begin a room anew with an earlier date, empty its stations' disks as well as its archive.
