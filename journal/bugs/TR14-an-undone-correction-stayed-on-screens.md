# TR14: A correction that was undone stayed on the screens

State: fixed

Found by: a tester's soak of two proxies under faults, run again at 220ce3b6

**How it showed.** A cut-off proxy had made a second reading. Staff corrected that, and undid it. One proxy's readers kept the corrected words.

**Cause.** The board took the first reading's return for a repeat of what it had already applied.

**Fix.** It forgets a reading's correction when another reading takes its place. A corrected line that it lacks is added.

**Cost.** None.

**Test.** `tests/proxy/test_readings.py::test_a_screen_follows_the_transcript_through_any_corrections_of_two_readings`

**Rerun.** None after the fix. Before it, the soak ran on five fresh seeds, on a starved machine, and only 823 was clean. 821 had this bug, and many reports that come of judging by a line's id.
822 had an export that differed from the last reading, untraced. 824 stopped at an erasure's doubt. 825 had a screen with an older correction, and with another uncorrected reading.
With its record kept by moment, 821, 822 and 826 were clean. A second reader noted that this form judges only the last of two lines of one moment.
