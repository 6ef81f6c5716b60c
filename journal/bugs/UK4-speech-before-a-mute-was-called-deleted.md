# UK4: Speech from before a mute was called `deleted` to live clients

State: fixed

Found by: a tester of orders

**How it showed.** A mute was given while no gateway ran, its proxy died, and the nodes rebooted. The outage's 10 s of speech, all from before the mute, reached clients only as an `unsure` gap (2 of 2).

**Cause.** The stop had no floor on the new clock until its proxy was back, so it withheld the whole take. The gateway sent a gap for that passing verdict, and clients do not go back over a gap.

**Fix.** A verdict is *pending* if a proxy may yet lift it with no person's decision: an erasure's search, or a person's stop that has no floor. No gap stands for a pending verdict. The stream waits.

**Cost.** If no proxy can ever write that floor, those streams wait at the gateway's clients until a person settles the doubt. A reader of history whom such a stop overtakes is told to resume.

**Test.** `tests/gateway/test_unplaced_stops.py`. In a rerun of the tester's script, no gap stood for speech from over a second before the mute.
The case `muted` of `test_door.py`'s slow reader now expects to be dropped, as for a search, and no longer a gap.

**Not looked into.** The tester once saw a `saved` for a frame that a gap had stood for, after a floor had risen. Sound after a floor that later rises still gets an `unsure` gap.
