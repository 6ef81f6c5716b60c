# U3: A phone that came back kept a line that had been corrected

State: fixed

Found by: [a trial of the transcripts](../breaking-the-transcripts.md).

**How it showed.** A phone that was away during a correction kept the old words, beside the new. A line whose talker had changed was there twice. And a line that was taken out and put back stayed off the screens.

**Cause.** A phone keeps the lines that a reset does not repeat, while the edition is the same, and a correction left it so. Pages drop an emptied line, so no later revision finds it.

**Fix.** A correction changes the edition. A line that is put back comes with a reset. A phone knows a repeated line by its time and words, whatever its talker.

**Test.** `tests/proxy/test_second_thoughts.py::test_a_phone_that_missed_a_correction_drops_its_lines_and_one_that_dropped_a_line_gets_it_back`, and `tests/proxy/test_second_thoughts.py::test_a_phone_that_comes_back_has_a_line_once_though_its_talker_has_changed`.

**Cost.** A phone that reconnects after a correction has only the last 200 lines, as after an erasure.
