# ND5: A host takes no answer for "saved", and stops

State: fixed

Found by: a tester of the nodes, on a real host

**How it showed.** The gateway stood still for 6 s at a close. At Ctrl-C the host exited after 5 s with 130, and said nothing. The export had a gap for good.

**Cause.** After five refusals with no answer before them, the host took the meeting for saved.

**Fix.** No answer counts as "not saved", for up to the 30 s. If it has to give up, it says so and exits with 1, and [its nodes have written](ND4-a-stop-in-an-open-meeting-loses-sound.md) what the next start needs.
A host whose proxy has never answered does not wait, since no meeting can have been closed there.

**Cost.** With a gateway or a proxy that hangs, a stop takes 30 s, unless a second signal ends the wait.

**Test.** `tests/test_host_stop.py::test_no_answer_is_not_taken_for_saved`. It replaces a test that demanded the old behaviour.
