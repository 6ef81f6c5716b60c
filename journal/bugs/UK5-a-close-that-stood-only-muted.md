# UK5: A close that was said to stand only muted

State: fixed

Found by: a tester of the core, with real processes.

**How it showed.** A cut-off proxy had missed an opening. It answered a close of that meeting with `stands`, and after the cut the meeting was only muted, in 2 of 2 runs.

**Cause.** A stop for an unknown meeting kept neither its id nor that it was a close.

**Fix.** It keeps both. A close of `current` closes whichever meeting turns out to have been listening. One with an id closes only that, and still mutes any other.

**Cost.** None.

**Test.** `tests/life/test_told_again.py::test_a_close_that_stands_closes_a_meeting_of_which_its_proxy_had_not_heard`
