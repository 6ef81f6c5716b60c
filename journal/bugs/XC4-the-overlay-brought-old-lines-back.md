# XC4: The overlay showed its old lines again

State: fixed

Found by: a tester of the clients, in a real browser

**How it showed.** The overlay had cleared. A sound with no words brought its lines back for 7 s, and each new remark had the last old line above it.

**Cause.** Clearing only hid the lines, and an empty line counted as news.

**Fix.** The overlay never draws a line again that it has cleared, and only words are news.

**Cost.** None.

**Test.** `tests/proxy/test_lines_on_pages.py::test_an_overlay_does_not_bring_back_the_lines_that_it_has_cleared`

**Rerun.** Twice. The first run stopped before its trigger, since no words had come within 3 s on a starved machine. The second did not show it.
