# CI4: A server whose login was a moment late counted as silent

State: fixed

Found by: CI, in `tests/stored/test_stored.py`

**How it showed.** `micmesh upgrade` said "start nats://... on this version" of a server that ran on this version. `archive scrub`, `verify` and `list` could say likewise that it did not answer.

**Cause.** Once two servers had let a command in, the third got 0.15 s more. A busy machine can take longer, and so can a server that reloads, which an upgrade brings about ([CI2](CI2-a-reload-looked-like-a-dead-server.md)). The upgrade's last step looked only once.
CI left no log that tells which of the two it was.

**Fix.** What needs all three servers waits for each one's login, unless its last one failed. So does a reader, if the other two cannot vouch for the third. The upgrade's last step tries for 10 s, whatever fails. A login's own first question is asked again if it meets a reload.
A pause of the client itself, as for garbage or by its host, no longer uses up the short time that a third server is given.

**Cost.** With a frozen server, each such request of a command takes 1.5 s and not 0.15 s. An upgrade tells of a broken store 10 s later.

**The same in tests.** In that run of CI, a test of `test_forgotten_stores.py` waited in vain for sound to move. Its writer went on once two servers had each frame.
A server that misses 80 frames has some of the newest in its first file, and rightly moves nothing: that was tried, and fails the same way. Why the server missed them is not known. Thirteen runs of that step on crowded cores all passed.
A wrong guess, or a rare cause, was that a killed server's NATS still listened, and passed for its successor: it did not in 12 kills. The tests now wait for both.
With each login to one server made 0.4 s late, nine more tests failed, of about 240. Two had found faults of the product, in listing rooms and in reading. The others counted on all three servers, and now wait for them.
Reloads alone, about 330 of them, failed none of 170 commands after the fix.

**Test.** `tests/archive/test_late_logins.py`
