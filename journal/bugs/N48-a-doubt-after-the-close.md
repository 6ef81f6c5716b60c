# N48: A doubt after a meeting's close refused all its exports, and another meeting's streams became its talkers

State: fixed

Found by: a tester of the operator's tools.

**How it showed.** A folder was restored that lacked the last meeting, whose sound was rightly held in doubt. Every export of the meeting before was refused with "ask again", and it listed the other's two streams.

**Cause.** The check at the end of an export refused any doubt, wherever it lay. And the latest meeting took every stream that the gateway reported.

**Fix.** Only a doubt that begins before the close refuses an export. A stream that began after the close is no talker of that meeting.

**Test.** `tests/proxy/test_old_folders.py::test_a_forgotten_meeting_gives_the_last_neither_its_talkers_nor_a_refusal_of_exports`.

**Cost.** The gateway's report has the field `began_at`. A stream that began after a missed close is not known as the meeting's own, so after a restart of both proxy and gateway it may need a verdict.
