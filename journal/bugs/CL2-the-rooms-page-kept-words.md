# CL2: The room's page kept words that were taken out

State: fixed

Found by: a tester of the clients and connectors, at 92963b18

**How it showed.** They stayed in their talker's lane.

**Cause.** That page ignored `revised`.

**Fix.** The feed keeps the lines as they stand, for that page and the screen alike.

**Cost.** None.

**Test.** `tests/proxy/test_crossing_transcripts.py`, in Chromium.

**Rerun.** The tester's script no longer showed it, once.
