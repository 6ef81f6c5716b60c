# B15: A keeper with a full disk lost a whole file by erasing one frame

State: partly fixed

Found by: the review of 0b20f5c, in its part on saving.

**How it showed.** It went on vouching for the other frames of that file, and a reboot lost them.

**Cause.** The old file was removed even if the new one had not been written.

**Fix.** The old file stays until the new one is synced, which is tried again every 10 s. So there is no moment at which a
power cut loses a frame.
If the new file fails, the erased span is noted in the name of an empty file, which needs no room. So the frames are given to nobody, also after a reboot, and
leave the disk within 10 s of its having room, or when the rest of their file is released. They are not overwritten in place: one encrypted write holds several frames, and a power cut would lose the others.

**Open:** while the disk stays full, the erased frames stay in the encrypted old file. A fix is left to try: keep a reserve of one file's size, and give it up to write
the new file.

**Test.**
`tests/node/test_keeper.py::test_a_keeper_with_a_full_disk_loses_no_other_frame_by_erasing_one_whenever_the_power_fails`,
`tests/node/test_keeper.py::test_a_keeper_with_a_full_disk_serves_no_erased_frame_after_a_reboot`.
The expected failure is `tests/node/test_keeper.py::test_an_erased_frame_leaves_a_keepers_disk_that_stays_full`.

**Cost.** A write every 10 s while the disk is full.
