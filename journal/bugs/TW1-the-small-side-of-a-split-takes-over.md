# TW1: A twin on the small side of a split can take over

State: fixed

Found by: the developer of [the mirror](../mirror.md), with `benchmarks/twins.py`.

**How it showed.** A split left the leader 9 of 12 nodes, and cut its wire to the twin. In one trial of three the twin took over, found itself in a minority and stopped.
The old leader had been deposed meanwhile, and had to take over again. That made 180 of 294 frames late, where a standby with no wire makes none. No frame was lost.
In seed 1107 of `micmesh explore --twins` the old leader went on for long enough that the two streams share over 1 s in the archive, which a takeover must not.
In seed 1080 a twin that heard the room, but that nobody heard, lost its wire and took over. It too had to give the room back.

**Cause.** A twin told a split from a death by listening. Datagrams that were in flight counted as heard: in seed 1107, three that came 3 to 9 ms after the split made five nodes of seven, where the twin had two.
And no listening shows whether a twin is heard.

**Fix.** [A roll call](../false-takeovers.md). The twin must hear over half of the nodes from the first answer on.

**Tests.** In `tests/gateway/test_twins.py`, `test_nor_does_one_if_the_split_comes_just_after_the_senders_turn`, and both seeds in `test_explored_twins_keep_every_promise`.
