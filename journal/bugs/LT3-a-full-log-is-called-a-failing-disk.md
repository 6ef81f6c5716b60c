# LT3: A log at its cap is called a failing disk

State: fixed

Found by: a tester of the limits, on real processes

**How it showed.** After 12 minutes with no archive, the alarms `keeper_disk` and `gateway_disk` called disks with 48 GB free "full or failing". The manual said to replace them, and they held the only copies of the unsaved frames.

**Cause.** A log had one word for both a failing disk and its own cap of 24 MB.

**Fix.** A log tells the two apart, and so does a keeper's report, in a new last field. A log at its cap raises `log_full`, which says to bring the archive back and to keep the disk.
The manual's advice for a disk that does fail now says to wait until all is saved.

**Left.** A keeper of the release before lacks that field, so its full log still raises `keeper_disk`.

**Test.** `tests/gateway/test_full_logs.py::test_a_log_at_its_cap_is_not_called_a_failing_disk`.
