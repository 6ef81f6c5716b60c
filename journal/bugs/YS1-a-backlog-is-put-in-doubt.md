# YS1: Sound that a restarted host fetches from before a confirmed stop is put in doubt

State: fixed

Found by: a tester of speech, on a real host

**How it showed.** Sound was still owed when a mute or a close was confirmed, and the host was restarted. The backlog came, cut at the right place, but was withheld as if it might follow the stop. The export was refused until somebody kept it. That was so in 7 of 7 runs.

**Cause.** Only a stop's giver can write its floor on a new gateway's clock, and it forgets its orders when it restarts. A stop with no floor withholds the whole take.

**An attempt.** The new gateway copied its predecessor's floor whenever it took that one's place for the stop. The backlog was then served. But with a date that had stood still for the 10 s of the restart, as on a board with no clock of its own, so was sound from 8 s after the close.
A leak is worse than a doubt, so that was not kept.

**Fix.** A proxy that restarts on the same boot knows its stops' exact ages, and places them on the new clock (`Giver.recall`). After a reboot, a stop that every node had confirmed keeps its floor (`orders/confirmed_floors.py`).
That is now safe whatever the date, since no phone sends beyond a confirmed stop ([YS2](YS2-phones-sent-what-followed-a-close.md)).

**Cost.** After a reboot the doubt stays if the stop was not confirmed, its gateway learnt of it late, or another meeting followed. It is then a true doubt.

**Test.** `tests/orders/test_recalled_stops.py`, `tests/orders/test_restarted_host.py`, and `tests/phones/test_restarted_host.py` on a real host.
