# N20, N43: A transcript or an export that was asked for in a gateway's outage was called whole

State: fixed

Found by: a tester of the pages and the API.

**How it showed.** With real processes, the gateway was killed 14 s into a meeting of 39 s, which was then closed. Its transcript had 4 lines and `whole: true`, also after the gateway had come back
and saved the other 25 s. An export in the outage said `whole` too, with 12 s of 33, and its command exited with 0. Another tester found that, as N43.

**Cause.** The proxy kept the first transcript for as long as anybody asked for it. No reader looked at whether saving had caught up.

**Fix.** From a mute or a close on, a meeting counts as still being saved, until a leading gateway says that it owes no sound from before that. Meanwhile no transcript is whole,
and an export has `MISSING.txt`, so its command exits with 1. A transcript is made again then, and whenever a stream of the meeting has grown in the archive.

**Test.** `tests/proxy/test_unsaved_meetings.py`.

**Cost.** **Protocol:** a gateway's report has the new field `owed_from`, and a transcript `saving`. **Format:** a meeting's file has `is_saving`. An export just after a close waits up to 5 s for the last frames.
A meeting whose gateway never comes back is never called whole, until another gateway leads that room. Nor is one whose nodes were switched off before its close, until they are on again.
