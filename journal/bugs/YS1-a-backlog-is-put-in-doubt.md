# YS1: Sound that a restarted host fetches from before a confirmed stop is put in doubt

State: open

Found by: a tester of speech, on a real host

**How it showed.** Sound was still owed when a mute or a close was confirmed, and the host was restarted. The backlog came, cut at the right place, but was withheld as if it might follow the stop. The export was refused until somebody kept it. That was so in 7 of 7 runs.

**Cause.** Only a stop's giver can write its floor on a new gateway's clock, and it forgets its orders when it restarts. A stop with no floor withholds the whole take.

**An attempt.** The new gateway copied its predecessor's floor whenever it took that one's place for the stop. The backlog was then served. But with a date that had stood still for the 10 s of the restart, as on a board with no clock of its own, so was sound from 8 s after the close.
A leak is worse than a doubt, so that was not kept. A fix needs a witness of how long the host was off, such as its boot's steady clock.

**Test.** In `tests/orders/test_restarted_host.py`, `test_sound_that_is_fetched_from_before_a_confirmed_close_is_served` is a strict expected failure. The test after it is the one that the attempt broke.
