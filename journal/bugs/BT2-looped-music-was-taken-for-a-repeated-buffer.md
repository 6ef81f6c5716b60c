# BT2: `micmesh separate` took looped music, or a buzz, for a repeated buffer

State: fixed

Found by: a tester of [CN3](CN3-a-recorder-made-time-up.md)'s fix, which had caused it. No release has it.

**How it showed.** One of four recorders paused for 8 s in looped music. Each of the three good ones lost 8 s, at different places.
One of two recorders dropped half a second of speech, and the other had a buzz of the mains. That one lost half a second of a pause 2 s later, so the speech in between was out of step.

**Cause.** Any stretch near the gap that was like the sound before it counted as made up.

**Fix.** A recorder's repeat is as long as the gap. Sound that repeats for longer is the room's own, and stays.

**Test.** The tests of looped music and of a buzz in `tests/offline/test_spoilt_time.py`.

**Cost.** A buffer that is repeated in such sound may stay, as it did before CN3's fix.
