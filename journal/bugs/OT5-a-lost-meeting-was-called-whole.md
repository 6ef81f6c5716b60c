# OT5: A meeting that a restore had lost had an empty transcript that was called whole

State: fixed

Found by: a tester of the operator's tools.

**How it showed.** The servers were restored from a backup, and the proxy kept its folder. A later meeting was still listed. Its transcript and a search were `whole`, and `verify` and `scrub` exited with 0.

**Cause.** All of them went by segments and catalogues, which were lost with the sound. Only the ledger still knew of the meeting.

**Fix.** Saved listening that has no sound and no erasure is damage to `verify` and `scrub`. The job that completes a transcript holds the segments' labels against it, so the transcript is `lacking`, and a search is not whole. `scrub --give-up-sound` is the way out: it notes the span as a gap. No alarm is raised until somebody checks, and a meeting from before there was a room track is not held against the ledger.

**Cost.** `verify` and `scrub` also exit with 1 while a meeting's track is not yet saved, but for an open one's last 70 s.

**Test.** `tests/archive/test_against_the_ledger.py`, and `tests/proxy/test_lost_meetings.py`.
