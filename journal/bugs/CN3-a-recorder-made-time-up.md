# CN3: One recorder's repeated buffer made all the others seem to pause

State: partly fixed

Found by: a tester of the clients and connectors.

**How it showed.** One of four recorders wrote 3 s twice. The meeting came out 3 s too long, with 12 of 36 seconds right, and the three good recorders were said to have paused.

**Cause.** The timeline held that no recorder makes time up.

**Fix.** `offline/made_up_time.py` looks at the time that some takes lack. It is taken out if it only repeats what came before it, or if it is silence and most devices lack it. New sound is kept, however many lack it.
The case now gives 36 of 36, in 40 s. See [time-in-files.md](../time-in-files.md).

**Open.** Two repeats within a few seconds look like one pause of the others, and both stay. So does a repeat just where another recorder drops as much.

**Test.** `tests/offline/test_spoilt_time.py`. Its test of two repeats is the expected failure.

**Cost.** None was measured. It runs only where a take has a pause of under a minute.
