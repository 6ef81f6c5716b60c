# Z40: Speech comes twice if the gateway is cut off just after every node has rebooted

State: open

**How it showed.** In a stubbed room every node was off for 1 s, and a second later the gateway was cut off for 9 s. Each talker's old stream ran on as a fallback beside
their new one, so 14 to 18 s of their speech were in both. Nothing was lost, and the streams were linked in the end. 0b20f5c does the same.

**Cause.** Not traced in full. The new coordinator gives the talker a new plan id, and recognises them only once the gateway is back. By then the gateway has filled the old stream from the nodes.
The stitcher drops repeats only within one plan id.

**Fix.** Nothing has been tried. To end the old stream at the reboot would lose speech whenever the new coordinator has not found the talker.
Left to try: readers give each moment once across a link by the voice, where one of the two frames is a fallback.

**Test.** The expected failure `tests/node/test_links.py::test_no_speech_comes_twice_if_the_gateway_is_cut_off_just_after_every_node_has_rebooted`.

**Cost.** None so far.
