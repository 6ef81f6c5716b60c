# B15: A keeper with a full disk lost a whole file by erasing one frame

State: partly fixed

Found by: the review of 0b20f5c, in its part on saving.

**How it showed.** It went on vouching for the other frames of that file, and a reboot lost them.

**Cause.** The old file was removed even if the new one had not been written.

**Fix.** The old file stays until the new one is synced, which is tried again every 10 s. So there is no moment at which a
power cut loses a frame.
If the new file fails, the erased span is noted in the name of an empty file, which needs no room. So the frames are given to nobody, also after a reboot, and
leave the disk within 10 s of its having room, or when the rest of their file is released. They are not overwritten in place: one encrypted write holds several frames, and a power cut would lose the others.

A station's folder also has a reserve of 1 MB. It gives up just enough for the new file, and takes the room of the old one, so a disk that stays full is erased from at once.

**Open:** on a disk that refuses every write, as a broken one does, the erased frames stay in the encrypted old file until the rest of it is released. So they do if another program
takes the reserve's room in the moment that it is free, four times over. No fix is possible without a write: the file can only be kept or removed, and removing it loses frames that the keeper vouches for.

**Test.**
`tests/node/test_keeper.py::test_a_keeper_with_a_full_disk_loses_no_other_frame_by_erasing_one_whenever_the_power_fails`,
`tests/node/test_keeper.py::test_a_keeper_with_a_full_disk_serves_no_erased_frame_after_a_reboot`,
`tests/devices/test_disk.py::test_erased_frames_leave_a_disk_that_stays_full`.
The expected failure is `tests/node/test_keeper.py::test_an_erased_frame_leaves_a_keepers_disk_that_refuses_every_write`.

**Cost.** 1 MB on the disk of each station that writes, and a write every 10 s while the disk refuses.

**Since then.** If the disk refuses the new file, the old one is removed as soon as the archive has its other frames, and not three minutes later
(`tests/node/test_keeper.py::test_an_erased_frame_leaves_a_disk_that_refuses_every_write_once_the_archive_has_the_rest_of_its_file`). That keeper then has those frames only in memory.
What is left needs such a disk and an outage of the archive, or a disk that removes nothing. In the first, the file has one of only two copies of saved frames. In the second, the bits cannot change,
and a key that was kept elsewhere would make the copy depend on another machine.
