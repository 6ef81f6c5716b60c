# GP2: When most phones are carried out, the rest of the meeting is lost

State: fixed

Found by: a tester of the fixes to phones

**How it showed.** Three of five phones were carried into another conversation. A phone that had stayed was left out, and all 33 later seconds of the meeting's speech were in no stream, in two runs.
At 7da82d50 only 4 were missing. The other conversation was in the streams of both.

**Cause.** After a fix of ED2, `_whereabouts` (`bridge/analysis.py`) took the greater party for the room, and the sound of a device that is left out is thrown away.

**Fix.** The rule for parties was undone. Phones that leave together still bring in what they hear, which is ED2.

**Test.** `tests/bridge/test_most_phones_leave.py`.
