# J9: A frozen encoder was never replaced

State: fixed

Found by: the review of 0b20f5c, in its part on outputs.

**How it showed.** All listeners waited, and new ones got 200 and no sound.

**Cause.** An encoder was replaced only if it had exited.

**Fix.** It is asked twice a second, and a `Watchdog` kills it after 10 s with no answer, or 60 s without starting. Time in which the proxy was paused itself does not count.

**Test.** `tests/outputs/test_faults.py::test_a_frozen_encoders_listeners_are_let_go_and_get_a_new_one`

**Cost.** Two small requests a second. Its listeners must reconnect.
