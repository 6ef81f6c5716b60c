# PA4: A revoked colleague still read the captions by the meeting's code

State: fixed

Found by: a tester of the pages

**How it showed.** They had kept the link of the QR code, and read a private meeting with it after their revocation.

**Cause.** A code had nothing to do with the tokens that were shown it.

**Fix.** The meeting notes which tokens have been shown its code, and their makers. Each proxy that learns of the revocation of one replaces the code,
with the same new one. The page People says so first.

**Test.** `tests/proxy/test_who_sees_a_meeting.py`, also in Chromium.

**Cost.** All attendees then need the new code. A meeting has a new kind of note, `code shown to/ID`, which version 0.5.0 passes over: a code that
such a proxy has shown is not replaced. A token's expiry replaces no code.
