# CI2: A server that reloaded its accounts looked dead, or as if the token were wrong

State: fixed

Found by: CI, in `tests/stored/test_stored.py`

**How it showed.** `micmesh upgrade` said that a running server did not answer.

**Cause.** While NATS reloads, it resets a client that is logging in, or says `Authorization Violation`. Of about 250 logins, with 32 reloads of each server, 5 ended so, and 2 more got no first answer.
An upgrade brings a reload about for each room, when the mover has sealed its orders. The upgrade dialled once, and gave up at its first missed answer. A gateway that starts takes such a refusal for final.

**Fix.** A login that is reset or refused is tried once more, after 0.1 s. An upgrade begins a room again up to three times, and says so.

**Cost.** A wrong token is reported 0.1 s later, and a dead server at an upgrade 3 s later.

**Test.** `tests/stored/test_passing_faults.py`
