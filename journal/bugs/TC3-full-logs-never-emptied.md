# TC3: Once the keepers' logs were full, saving never began again

State: fixed

Found by: a tester of the core, with real processes.

**How it showed.** Two archive servers were away until the logs were full, and the gateway restarted. In the 335 s after their return, 4 of 87,500 frames were saved.

**Cause.** Logs empty only as their oldest frames are saved, and those never got their turn. Refused frames held the window of 96, and new frames took any room that came free.

**Fix.** Once full keepers have refused a frame, all frames go in turn: the rescued ones, and then the oldest. They may use the logs' reserve while the archive answers.
That alone still hung: keepers stored each rescued frame a second time, which filled the reserve too. So a full keeper now acknowledges a frame that it already has on its disk, and does not write it again.

**Cost.** While the logs are full, new frames wait for their `saved` behind the old. The archive takes them early meanwhile.

**Test.** `tests/gateway/test_full_logs.py`.

The status's `unsaved_s` counted only a gateway's own frames, so it hid that backlog after a restart. It now counts what earlier gateways left too
(`tests/gateway/test_second_copy.py::test_the_status_counts_the_frames_that_an_earlier_gateway_left_unsaved`).
