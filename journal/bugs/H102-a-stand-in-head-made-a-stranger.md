# H102: A head that stood in made a stranger of its talker

State: fixed

Found by: tracing the room of twelve talkers in [breaking the fast room](../breaking-the-fast-room.md), which had lost 3 dB.

**How it showed.** At 14 s two neighbours' heads were paused. Two seconds later one neighbour had a second stream, their first carried a bare microphone to the end, and the other's stream had ended.

**Cause.** The head that stood in had lost both talkers' best microphones. Its first 0.4 s of that voice was unlike the talker's, which gave a stranger just the 70% that is needed.

**Fix.** A head that takes over a stream without having stood by for it reports no voice for 1.5 s. A new place is still reported at once.

**Test.** `tests/node/test_voice_reporter.py`.

**Cost.** A change of seats in those 1.5 s is found that much later. In that room, ghosts went from 2 to 0, degraded frames from 10.0% to 4.8%, and the gain from 7.9 to 8.6 dB. Over eight seeds the gain rose by 0.3 ± 0.2 dB.

**The rest of the 3 dB is within such a room's noise.** It has about 5 s of scored speech for each talker, so six frames of a bare microphone can cost a talker 10 dB.
Over seven more seeds, before this fix, a head for each group was 0.3 ± 0.6 dB under b0bde145, and two heads 0.1 ± 0.6. These faults stop both of two heads at once, so they had 9% of degraded frames, against 5%.
Where it was measured, in four rooms, the filtered frames had the same mean SNR to 0.04 dB.

**That room's misses have another cause, which remains.** Before the first fault, a track followed two neighbours who sit 0.9 m apart from the one to the other, so each stream had both. That is [A7](A7-the-1-db-promise-is-missed.md).
It gave 37 of the 46 misses, and no fix was tried. The seven other rooms had 2 misses in all, against 6 at b0bde145.
