# AX10: A new code was refused, and the old one ended all the same

State: fixed

Found by: a tester of access

**How it showed.** Staff on another machine asked `micmesh host` for a new code, and got 409. The host's own display was shut out.

**Cause.** The attendees' address was worked out after the code was replaced.

**Fix.** It is worked out first.

**Test.** `tests/proxy/test_who_sees_a_meeting.py`.

**Cost.** None.
