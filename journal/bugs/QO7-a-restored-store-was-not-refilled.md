# QO7: A restored store did not get the sound that NATS still had

State: fixed

Found by: a tester of the operator's tools.

**How it showed.** The store was restored under running servers. It got a later meeting's orders again, but not its sound, and `scrub` and `verify` exited with 0. A venue that was restored from that store had the meeting, closed and in no doubt, and lacked about 290 saved frames.

**Cause.** A mover remembered which of NATS's files it had copied, until NATS restarted. Its catalogue has only what has left NATS, so nothing held the store against the rest.

**Fix.** The mover also remembers what the store had of each slot after a copy, for as long as NATS has that block. It holds the store's listing against that each minute, and before it copies a meeting's orders, and copies again what is lacking. A survey counts the lack as a flaw, so `verify` names it and `scrub` mends it. That memory ends only with the memory of the files, after which all is copied anew.

**Cost.** One more listing a minute of each day that has sound in NATS, for each room and server.

**Test.** `tests/archive/test_restored_stores.py`: the first four tests.
