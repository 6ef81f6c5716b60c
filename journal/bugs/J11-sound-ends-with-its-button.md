# J11: A raw microphone played on into the next meeting

State: fixed

Found by: the review of 0b20f5c, in its part on outputs.

**How it showed.** After **Raw mic**, the page played that microphone in the next meeting, with no button pressed.

**Cause.** What was being heard outlived its lane, and its socket kept reconnecting. A node's **Listen** likewise outlived its meeting,
and the choice of another node.

**Fix.** Sound stops when its button leaves the screen, and when the meeting ends or changes.

**Test.** `tests/proxy/test_pages_under_faults.py::test_a_raw_microphone_stops_with_its_lane`,
`tests/proxy/test_pages_under_faults.py::test_listening_to_a_node_ends_with_its_meeting_or_its_button`

**Cost.** A technician presses the button again in each meeting.
