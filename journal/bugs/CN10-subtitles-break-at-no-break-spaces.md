# CN10: Subtitles break where they may not

State: open

Found by: a tester of the clients

**How it showed.** A French cue began with "?", the sum 1 250 000 was cut between two cues, and so was a Thai syllable. Korean words are cut too.

**Cause.** `one_line` turns a no-break space into a plain one, and `_PIECE` and `_cut` know few of the rules.

**Left to try.** Break rows and cues by Unicode's Annex 14, from a library.

**Test.** `tests/archive/test_open_bugs.py::test_no_row_of_subtitles_breaks_within` is an expected failure.
