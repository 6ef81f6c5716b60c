# SP2: A new talker's first word was cut

State: fixed

Found by: a tester of speech, who played scripted remarks into a real venue.

**How it showed.** Up to 2 of 7 first turns lacked 0.3 to 0.6 s at their start, in every stream.

**Cause.** Backfill goes back to the track's last run of hearings, by 36 slots at most, and only as far as comes within 0.5 s. The rest was dropped.

**Fix.** The rest is a remark, as in [SP1](SP1-a-short-remark-was-in-no-stream.md).

**Test.** As SP1; no test has this case alone. The find's script cut 0 of 24 turns with each of the seeds 1, 11 and 21.

**Cost.** Such a word is under "Someone", and not under its talker. The place alone cannot tell them from a neighbour who spoke just before.
