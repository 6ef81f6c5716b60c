# O202: A series of revocations kept the old room key in use

State: fixed

Found by: a tester, by reading. A developer reproduced it on virtual time.

**How it showed.** While nodes were revoked under 3 s apart, the room went on sending with the key that all of them had, until 3 s after the last.

**Cause.** Each new key began the wait anew.

**Fix.** Later keys put the switch off by at most 3 s. A station then takes the newest key that it has had for 3 s.

**Test.** `tests/trust/test_enrolment.py::test_a_series_of_revocations_keeps_no_key_in_use_for_over_six_seconds`.

**Cost.** In a series of over 3 s, a member that missed one of its rosters may not hear the others until the next switch. That was not measured.
