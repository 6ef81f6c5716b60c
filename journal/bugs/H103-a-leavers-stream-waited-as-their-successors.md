# H103: A leaver's stream took their successor's first turn, and then waited in silence

State: partly fixed

Found by: a day of paired rooms. Workshop 940008 had 177 misses of the 1 dB promise, 173 of them by identity, where 419c8d74 had 2.

**How it showed.** One talker leaves at 48 s, and another takes the seat at 56 s. The leaver's stream carried the newcomer for 8 s, which made it the newcomer's to the checker.
Then the newcomer got a stream of their own, and the old one stayed silent through all their turns.

**Cause.** It was traced by replaying what the coordinator was told. No track went from one neighbour to another, so it is not the swap of [H102](H102-a-stand-in-head-made-a-stranger.md).
- The new voice is somewhat like that of a third talker, who was silent. After 3 s the chance that it was the leaver's was under 10%. But a stranger had 30 to 66%, and needs 70%, and nobody else had the 50% that moves a stream. So the leaver's stream kept the track.
- 419c8d74 was as slow, but it then ended the old stream. Since eb9cf802 a displaced stream [waits](../shared-places.md) for five minutes, whatever it has carried. That is the regression. It is older than the speed work.

**Fix.** A displaced stream ends if other voices are a fifth of what it has carried, and at least 2 s. This one had 11.1 s of the leaver and 6.4 s of the newcomer. No other limits were tried.

| Room 940008, on virtual time, without words | Misses | By identity | Gain, dB | The newcomer's gain, dB |
|---|--:|--:|--:|--:|
| cc0e9a8e | 184 | 182 | 3.6 | 1.5 |
| 34047327 | 189 | 185 | 4.7 | 1.6 |
| 34047327 with the fix | 4 | 1 | 5.5 | 8.5 |
| d0f3e5cf | 174 | 170 | 4.2 | -0.3 |
| d0f3e5cf with the fix | 9 | 3 | 4.9 | 8.2 |

The fix was made for this room, so these figures are no fair test of it. It gives a listener no more sound: a stream that would be silent now ends.
Three more rooms with a change of seats (940003, 940007 and 940013) were played with it, and had 3, 1 and 11 misses. The rule never applied in them, so it changed nothing.

Workshop 940043 had 162 misses that looked the same, and has 1 with the fix, without words. Workshop 940023 still had 68: its newcomer is so loud that 1.4 s of them, and some doubts, outweighed 13 s of the leaver.
So where the place has not proved shared, the limits are now a twentieth and 1.2 s. That room has 21 misses ([silent-doubles.md](../silent-doubles.md)).

**Open.** The newcomer's first 8 s are still in the leaver's stream, so the checker still finds no stream for the leaver, as at 419c8d74. Believing a stranger sooner, once the holder is ruled out, was not tried.
Five of 13 runs of several rooms on a starved machine had 104 to 152 misses, nearly all by identity in the three that were read. They were not traced.

**Test.** `tests/dsp/test_talkers.py::test_a_leavers_stream_ends_if_much_of_it_was_their_successors_voice`.
The expected failure is `tests/dsp/test_talkers.py::test_a_leavers_stream_gives_way_at_their_successors_first_segment`.

**Cost.** If that stream's talker comes back, they get a new stream. It is linked only if 70% of the old one was theirs. Halls in which two people share a place were not played again.

**Believing a stranger sooner was then tried, and failed** ([the figures](../replaced/unsure-streams.md#identity)). With a new stream once the holder has under 30%, the expected failure passes. But a leak then takes a talker's seat, and six crowded rooms had 11 ghosts for 4, and no fewer misses. At 10% the leak still does, and the test still fails.
