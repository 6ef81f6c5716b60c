# SV2: A bridge that fell over 2 s behind dropped the sound of all its phones

State: fixed

Found by: [a tester of the ladder](../breaking-the-ladder.md#seen-and-not-explained), in a starved room of the lab. It was noted on [O303](O303-a-starved-venue-ends-unsaved.md)'s page.

**How it showed.** All three streams of a room of phones lost 4.4 s, while other programs took its processors.

**Cause.** A phone whose packets stay late has either been held up, or has failed to count a pause. The bridge took it for held up if most phones were late together, by under 2 s.
A host that reads more slowly than the phones send falls further behind than that. It then dated every phone anew, dropped what it had of them, and did so again as the queue drained.

| A table of four or five phones, on virtual time | Sound that no node got: before | After |
|---|--:|--:|
| The host stalls for 0.03 to 0.8 s at a time, and catches up in between | 0 | not run |
| Its queue grows to 1 s, or 1.8 s | 0 | 0 |
| To 2.5 s | 4.8 s | 0 |
| To 4 s | 9.2 s | 0 |

The tester's run is gone, so that this was its cause rests on the like size of the loss.

**Fix.** A queue grows by degrees, and an uncounted pause comes at once. So the limit of 2 s is now on each step, and not on the whole.

**Cost.** If most phones fail to count several pauses of under 2 s, their sound is dated early by the sum, for up to two minutes.

**Also seen.** A queue that crept to 0.2 s over 10 s had three of four phones placed anew, which cost each 2 s. The fourth had that time, and six other such rooms lost at most 0.1 s of one phone.

**Test.** `tests/bridge/test_mishaps.py::test_a_starved_host_that_falls_seconds_behind_loses_no_sound_and_moves_no_date`, which failed without the fix, and the test after it.
