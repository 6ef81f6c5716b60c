# AX9: A standby with another key is refused, and nothing says why

State: open

Found by: a tester of access, on real processes

**How it showed.** The wire refused it, and it never led. But no log and no alarm named the key. The status only said "not ready".

**Cause.** The side that accepts finds the wrong key, closes, and logs nothing. The side that dials sees only a reset, which `Wire._greet` passes over.

**Left to try.** Let the proxy compare the two gateways' public keys, and raise an alarm.

**Test.** `tests/gateway/test_open_bugs_of_the_process.py::test_a_standby_with_another_key_is_named_in_a_log` is an expected failure.
