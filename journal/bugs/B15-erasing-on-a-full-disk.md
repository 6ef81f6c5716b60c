# B15: A keeper with a full disk lost a whole file by erasing one frame

State: partly fixed

**How it showed.** It went on vouching for the other frames of that file, and a reboot lost them.

**Cause.** The old file was removed even if the new one had not been written.

**Fix.** The old file stays until the new one is synced, which is tried again every 10 s. So there is no moment at which a
power cut loses a frame.
**Open:** on a full disk the erased frames stay in the encrypted old file until there is room, or the rest of it is released, which is three minutes after it is saved.
Between a reboot and the next order to erase, the keeper gives them to a gateway that asks. Left to try: overwrite them in place.

**Test.**
`tests/node/test_keeper.py::test_a_keeper_with_a_full_disk_loses_no_other_frame_by_erasing_one_whenever_the_power_fails`.
The expected failure is `tests/node/test_keeper.py::test_a_keeper_with_a_full_disk_serves_no_erased_frame_after_a_reboot`.

**Cost.** A write every 10 s while the disk is full.
