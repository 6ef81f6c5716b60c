# TR14: A correction that was undone stayed on the screens

State: fixed

Found by: a tester's soak of two proxies under faults, run again at 220ce3b6

**How it showed.** A cut-off proxy had made a second reading. Staff corrected that, and undid it. One proxy's readers kept the corrected words.

**Cause.** The board took the first reading's return for a repeat of what it had already applied.

**Fix.** It forgets a reading's correction when another reading takes its place. A corrected line that it lacks is added.

**Cost.** None.

**Test.** `tests/proxy/test_readings.py::test_a_screen_follows_the_transcript_through_any_corrections_of_two_readings`
