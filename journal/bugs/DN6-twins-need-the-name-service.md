# DN6: Twins do not pair while names cannot be looked up

State: open

Found by: a tester of the design and its libraries

**How it showed.** The name service failed, and a standby restarted. The twins did not pair until the names were back, though the proxy reached both. That was 2 runs of 2.

**Cause.** `Wire._dial` calls `loop.getaddrinfo`, with no timeout and no memory. All else dials through `names.py`, which keeps the last address.

**Left to try.** Dial through `names.py`. A standby that has just started knows no address, so the leader must have looked its name up beforehand, also if it never had to dial.

**Test.** `tests/gateway/test_open_bugs_of_the_process.py::test_a_twin_dials_the_last_address_of_a_name_that_can_no_longer_be_looked_up` is an expected failure.
