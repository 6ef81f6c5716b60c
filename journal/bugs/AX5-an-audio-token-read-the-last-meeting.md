# AX5: An `audio` token read the last meeting's title, words and names

State: fixed

Found by: a tester of access

**How it showed.** With one node off, `GET /v1/rooms` gave them to a token that was made 20 s after a private meeting's close.

**Cause.** A meeting is listed until its close is confirmed. Its description was sent whole, and each caller had to remember to blank it.

**Fix.** Every answer goes through `access/sight.py`, which lists the fields that each kind of reader may see. A new field is only for staff until it
is listed.

**Test.** `tests/proxy/test_who_sees_a_meeting.py`.

**Cost.** An `audio` token no longer sees an open meeting's doubts.
