# ND8: Saving a later meeting gave up an earlier one's speech

State: fixed

Found by: a tester of the wait for microphones.

**How it showed.** A meeting was closed in a Wi-Fi outage. The Wi-Fi came back, and four of six microphones were switched off before their sound had been fetched, so the meeting waited for them.
The other two recorded a short meeting. Once that was saved, so was the first. All its 26 s of speech were in no stream, and the export was `whole`. That was so in 2 of 2 runs.

**Cause.** The gateway took a saved meeting as proof that all earlier sound was saved. Since [RC1's fix](RC1-one-missed-close-and-nothing-was-saved-again.md), a meeting can be saved before an earlier one.

**Fix.** `ListeningAnnouncer.saved_slots` leaves out each earlier meeting that is neither saved nor deleted. The reckoning, the room track and the wait for microphones all go by that set.

**Test.** `tests/gateway/test_later_meetings.py::test_it_still_waits_once_the_later_one_is_saved`.

**Cost.** None.
