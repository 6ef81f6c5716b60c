# PA12: A room that hears nothing says "all is well"

State: fixed

Found by: a tester of the pages, in a browser

**How it showed.** Five phones joined, and each pressed Stop. In the next meeting the page said "Listening", "all is well" and "5 / 5", while nothing was recorded. When all stopped in mid-meeting, it blamed a narrow channel.

**Cause.** A phone's node outlives its phone by minutes, and the status asked only whether a node lives.

**Fix.** While a meeting is open and not muted, the gateway notes since when each node has had no sound. After 6 s such a node no longer counts as a working microphone.
If no living node has sound, the room has the new alarm `no_sound`, the page counts none as heard, and the channel is not blamed. That holds for any node, and not only for a phone's.

**Cost.** Nodes with `--no-microphone` no longer count as microphones in a meeting, so some rooms now get `microphones_few`.

**Left.** Between meetings nodes send no sound, so nothing shows that the phones have gone until 6 s after an opening.

**Test.** `tests/trust/test_status.py::test_a_room_whose_living_nodes_have_no_sound_says_so_while_it_listens`, and in Chromium `tests/phones/test_host.py::test_three_browsers_make_a_room_and_a_fourth_reads_its_captions`.
