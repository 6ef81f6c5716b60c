# RC7: After a restart and a mute, an export was whole without the meeting's last 10 s

State: fixed

Found by: a tester of the record and the orders.

**How it showed.** `archive export` exited with 0, though the gateway had died 10 s before the close.

**Cause.** Whatever was hidden in any take of the meeting excused the room track. The first gateway never saw the mute, so its take is withheld from then on, with no end.

**Fix.** `tracked_moments` holds each order to listen against the takes that it recorded, and ends it at its own stop.

**Test.** `tests/archive/test_against_the_ledger.py`.
