# XC3: A phone that moved to the other proxy had its last line twice

State: fixed

Found by: a tester of the clients, with two proxies and real browsers

**How it showed.** A proxy was killed just after a phone had shown line 3. The phone then had 3, 1, 2, 3, 4.

**Cause.** The page took each line that a reset lacked for one that is too old, and put it first. That line had not been stored, so the other proxy read its sound again.

**Fix.** Such a line stays before the one that followed it, or else goes to its place in time. Placing all by time was wrong, since a long phrase comes after later ones: `test_a_phone_that_reconnects_keeps_every_line` caught that. If it is not older than the reset's first, it gives way to a new line of its talker, or of nobody, that starts within a second of it.
Dropping it at the reset would be simpler, but the other proxy does not always read it again.

**Cost.** If it is not read again, and its talker's next line starts within a second, the phone loses it. The transcript does not.

**Test.** `tests/proxy/test_lines_on_pages.py::test_a_phone_that_moves_has_each_line_once_and_in_its_place`

**Rerun.** Once, on a starved machine. The phone had each of the transcript's seven lines once. The script still fails, since it also wants them in order: the second recogniser added one from before the first had loaded, and a new line goes last.
