# N67: Erasing a talker while the gateway heard no node took everybody's speech of the outage

State: fixed

Found by: a tester of M1's fix.

**How it showed.** With real processes, the gateway's radio was out for 15 s, and a talker who had long left was erased. The order got 200 at once, and the archive never had those 15 s of the others' speech.

**Cause.** A search takes whatever the archive lacks for the talker's speech, and waits while saving is behind. But that counted only frames that had been published.

**Fix.** It also waits for the sound that the gateway still means to fetch, which its report has since [N20](N20-a-transcript-from-an-outage-is-called-whole.md).
At first that also held up every erasure from a room's last meeting while its nodes were switched off. A meeting that has once been saved now waits for nothing.

**Test.** `tests/proxy/test_unsaved_meetings.py::test_a_talkers_erasure_waits_for_the_sound_that_the_gateway_has_yet_to_fetch`, and its two neighbours.

**Cost.** Such an order gets 503, and the talker is only withheld, until that sound has been fetched or given up. If the nodes were switched off before the close, that is when they are on again.
