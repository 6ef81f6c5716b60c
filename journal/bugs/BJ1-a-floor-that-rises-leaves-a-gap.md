# BJ1: Live clients get a gap for the last moment before a mute, and history has it

State: open

Found by: [a tester of takeovers](../breaking-the-judge.md). It is the lead that [UK4](UK4-speech-before-a-mute-was-called-deleted.md) left.

**How it showed.** A mute or a close came within 2 s of a takeover, on real processes and busy cores. Some live clients got an `unsure` gap for one or two frames from just before it. Twice a client of the other proxy got them.
History has those frames. A client that had had the gap later got their `saved`, though a gap stands for that too. It was seen at 4 of 12 such orders.

**Cause,** by reading and on virtual time. A proxy first places a stop on the new gateway's clock by a poor reading of it, and raises that floor when it has a better one (`Giver._place`).
The gateway holds frames back only while a stop has no floor at all. Any floor counts as final, so it sends a gap for what a better one then spares. A connection leaves out the `saved` only of its own gaps, so one that resumes sends them.
That code is as it was at 8fe20517.

**Not fixed.** The gateway cannot tell whether a floor will rise. To hold the frames until the ceiling is near would delay a stream's end at every mute, and that was not tried. No sound is lost from the archive, and none from after the order is served.

**Test.** `tests/gateway/test_open_bugs_of_floors.py` is an expected failure.
