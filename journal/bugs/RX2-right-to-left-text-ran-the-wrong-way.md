# RX2: Hebrew and Arabic had no direction in an export

State: fixed

Found by: trying other people's reports on f19b7a90

**How it showed.** A row that began with a Latin name ran left to right, and no paragraph was right to left.

**Cause.** Never built.

**Fix.** Each row and paragraph gets the direction of most of its utterance's words, also English under a Hebrew name. A row that reads the same either way has no marks.

**Test.** `tests/archive/test_right_to_left.py`. No player or word processor rendered them.

**Cost.** Such rows hold 39 letters, and not 42. `transcript.txt` has no marks, since programs read it.
