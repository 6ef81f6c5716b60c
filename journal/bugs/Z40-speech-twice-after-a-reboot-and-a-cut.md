# Z40: Speech comes twice if the gateway is cut off just after every node has rebooted

State: partly fixed

Found by: [a reading of what the fixes left](../attacks.md#what-the-fixes-left).

**How it showed.** In a stubbed room every node was off for 1 s, and a second later the gateway was cut off for 9 s. Each talker's old stream ran on as a fallback beside
their new one, so 14 to 18 s of their speech were in both. Nothing was lost, and the streams were linked in the end. 0b20f5c does the same.

**Cause.** The new coordinator knew nothing of the old streams, and gave the talker a new plan id. Once the gateway was back it told the coordinator of them, which ended them 3 s later.
By then the gateway had filled them from the nodes. The stitcher drops repeats only within one plan id.

**Fix.** If the first plan that a gateway hears after an absence knows none of its streams, and has streams that were born meanwhile, the old ones end where those begin.
If the room has found nobody they go on, so nothing is lost. If the plans still name one 5 s later, as after a split, the sound since is owed.

**Open:** where talkers were found up to 3 s apart, the first one's speech may repeat for that long, since it is not yet known who is who. In the test that is 2.2 s.
An attempt failed: each old stream ended where a new one with the same reference began. That mended the test. But in one of five rooms whose first talker had moved, they were now nearest to the second's old
microphone, and the second's streams lacked 2.3 s. Until the voices are linked the gateway cannot tell those two rooms apart, and a repeat is better than a loss.
A fix is left to try: owe the seconds in doubt, and fetch them only once the links have come.

**Test.** `tests/node/test_links.py::test_no_speech_comes_twice_if_the_gateway_is_cut_off_just_after_every_node_has_rebooted`.
The expected failure is `tests/node/test_links.py::test_no_speech_comes_twice_after_such_a_reboot_though_a_second_talker_is_found_later`.

**Cost.** None was measured.
