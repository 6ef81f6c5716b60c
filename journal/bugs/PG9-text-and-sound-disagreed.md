# PG9: A line's sound stayed in the first talker's file

State: fixed

Also: GW3

Found by: a tester of the pages, at 7da82d50

**How it showed.** After a line's talker was corrected, their WAV was silent there.

**Cause.** A talker's file was the sum of their streams.

**Fix.** An export with a transcript moves each such line's sound to the talker whom it names (`archive/moves.py`). A tester of that found that `turns.rttm` did not follow, and now it does. A line that is given to nobody keeps its sound where it was. The streams' own files and the mixes do not change.

**Cost.** Whatever else that stream had in those moments moves too.

**Test.** `tests/archive/test_corrected_exports.py`
