# ND10: Microphones that are collected before the close hold up that meeting, and the next

State: open

Found by: a tester of the wait for microphones.

**How it showed.** Four of six microphones were switched off 6 s before the close. The meeting stayed `saving`, its export was not `whole`, and an erasure in it waited. At ec6774fb it was saved in 7 s.
The next meeting, with the two that were left, waited too, and meanwhile its export had no `room.flac`. Marking the four as off saved both within 16 s, with all their speech.
A host whose cards are unplugged waits likewise. With one card left, the next meeting had nothing to export. At ec6774fb that host was not saved 40 s after either close, but had sound to export.

**Cause.** [The wait for a quorum](../absent-microphones.md). A node that is off looks like one that is cut off, and that one would have missed the close, and would have the next meeting's sound too.
Each moment waits for 42 minutes. On virtual time it was then saved, with a whole room track. Later meetings wait until those nodes have been silent for 82 minutes.

**Left to try.** A node that is stopped, or a host whose card has gone, could say where its sound ends. No later moment would wait for it. That does nothing for a node whose power is cut.

**Test.** `tests/gateway/test_later_meetings.py::test_microphones_that_are_collected_before_the_close_hold_nothing_up`, an expected failure.
