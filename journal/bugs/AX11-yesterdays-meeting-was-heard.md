# AX11: A listener got yesterday's meeting after a night with the venue off

State: fixed

Found by: a tester of access

**How it showed.** 15 hours after its close, an `audio` and an `operate` token got every frame of a private meeting.

**Cause.** The hour for catching up was counted by the close's age, which leaves out the time for which all holders were off.

**Fix.** It ends when the age, the room's clock or a machine's date says so. That only withholds, so a date is evidence enough.

**Test.** `tests/proxy/test_who_sees_a_meeting.py`.

**Cost.** A clock that is set forward after a close shortens that hour.
