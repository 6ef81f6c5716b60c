# QL1: A token from before its room's gateway had answered could not resume

State: fixed

Found by: a tester of the clients and connectors.

**How it showed.** A recorder with such a token connected before the meeting opened. The proxy restarted in the meeting, and the recorder silently lacked the whole outage: 119 frames.

**Cause.** Such a token counts from its first use. That was noted in the room's latest meeting: the one before, or none. After the restart, the resume was taken for the first use.

**Fix.** The first use is a note of the room's own document. One that 0.5.0 left in the latest meeting is read, and noted anew.

**Cost.** A sealed note `used/ID` stays in the room's orders for each such token. 0.5.0 passes over it.

**Test.** `tests/life/test_tokens.py::test_a_first_use_before_the_meeting_opens_counts_after_a_restart`.
