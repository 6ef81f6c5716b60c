# CL7: The last sentence left the phones at the close

State: fixed

Found by: a tester of the clients and connectors, at 92963b18

**How it showed.** A meeting was ended 0.7 s after its last word, and that whole sentence went from the page.

**Cause.** It was still a draft, and the page dropped its drafts.

**Fix.** They stay as lines, with an ellipsis.

**Cost.** Words of the last second that no draft had are only in the transcript.

**Test.** `tests/proxy/test_crossing_transcripts.py`, in Chromium.

**Rerun.** The tester's script no longer showed it, once.
