# KU4: A host that was stopped under stalls had a gap of 2 s

State: open

Found by: its developer, under `tests.stalls`

**How it showed.** Twice, the export of `tests/field/test_stopping_a_host.py` named a gap of 2 s.

**Cause.** Not traced, after five guesses. [ND4](ND4-a-stop-in-an-open-meeting-loses-sound.md) and [ND5](ND5-a-stop-that-does-not-wait.md) would give this, and are fixed.

**Left to try.** Repeat that test under stalls, and keep a failed run's folder.

**Test.** None. Nothing is known that brings it about every time.
