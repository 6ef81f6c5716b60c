# XC5, XC6: The next recogniser skipped sound that no line had

State: fixed

Found by: a tester of the clients, on real processes

**How it showed.** XC5: a proxy and an archive server froze together. The other proxy's captions lacked 7 of the 9 s that were said around then.
XC6: a proxy was killed 0.2 s after it had sent a line. After its restart, no screen had that line. In both cases the transcript got the words only at the close.

**Cause.** A recogniser starts after 0.3 s, with whatever its proxy then knows of earlier lines. In XC5 the store had not answered, so it began at the present. In XC6 `captions.json` called the line's sound done, and the line had died unstored.

**Fix.** Once the store has answered, its word replaces the file's. If the recogniser has skipped anything by that, it starts again, and goes back 40 s.
Writing only stored lines to the file would be simpler, but lines would then come twice after a restart with the archive away, which a test forbids.

**Cost.** The models are then loaded twice. If the store does not answer within 30 s, those words still come only at the close.

**Test.** `tests/proxy/test_captioners.py::test_no_line_is_lost_between_two_proxies_though`

**Rerun.** Each script ran once more, on a starved machine. XC5's did not show it. In XC6's, phone, screen and transcript had every line after each of three kills. It still failed at the third, since it also wants the phone's order unchanged, and the snapshot had put two lines in order of time.
