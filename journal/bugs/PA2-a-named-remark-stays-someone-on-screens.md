# PA2: A named remark stays "Someone" on phones and screens

State: open

Found by: a tester of the pages, in a browser

**How it showed.** A remark was named in an open meeting. Phones and the room's screen still said "Someone", 5 times of 5, also for remarks that the room itself had linked. The transcript was right.

**Cause.** From reading. `Script.attributed` is applied to transcripts, and not in `captions/board.py`.

**Left to try.** Attribute the board's lines by the same function.

**Test.** `tests/proxy/test_open_bugs_of_outputs.py::test_a_screen_shows_the_name_that_a_remark_was_given` is an expected failure.
