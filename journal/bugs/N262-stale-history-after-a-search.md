# N262: A resuming client got erased sound from pages that had been read too early

State: fixed

Found by: a tester of N117's fix, with real processes.

**How it showed.** A talker was erased in a gateway's outage. In 2 of 17 tries, a client that resumed got about 130 erased frames, 5 to 15 s after the answer.

**Cause.** There were two, and a scripted room shows each. [N117](N117-a-late-frame-stopped-the-present.md)'s second fix screened only memory, so a late frame that came through the archive passed as live. And only the run that had waited for a search was held against what it found, not those that had been read meanwhile.

**Fix.** Every run passes one last check. It waits if it has a late frame that a search covers, and it loses whatever is erased by then.

**Test.** `tests/gateway/test_late_frames.py::test_history_that_was_read_before_the_search_ended_has_none_of_what_it_found`.

**Cost.** Each run of old frames is compared with the room's deletions once more.
