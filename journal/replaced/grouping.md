*Replaced by [tracker.md](../tracker.md).*

# Finding the talkers

**The problem.** Nobody knows where the nodes are or how many people talk, and there is air for only a few kbps a node.
Every mistake is dear. Until a talker is found, that voice is noise in everyone else's filter. A double splits a talker
between two streams, so the real one goes mute and breaks the 1 dB promise. Two people in one stream is worse still.

**The way it works** (`dsp/sketch.py`, `dsp/finding/`, `mesh/coordinating/survey.py`). Each node sends 60 bytes a slot, 7.5 kbps: 192
phases of two bits, ten levels, a peak and a pitch. Twice a second the coordinator shares the bins among the known
talkers' fingerprints, follows each one's delays as it sways, and searches all pairs of nodes for what is left. A new
place is a candidate until fresh sound comes from it again, unless it is obvious. Factoring the matrix of coherences, the published way, was
not built: in a prototype it found tables, not talkers.

## Where it stood

These figures, and the rules for walkers below, are from before [walking.md](walking.md), which replaced those rules.

The survey alone, on 105 rooms (seeds from 9100) that nothing was tuned on but the clipping test: LibriSpeech, 2% of
sketches lost, clocks off by 60 us rms and by up to 2.5 ms at one node in twenty. A stream is given to the talker whose
true delays it fits. "Found after" counts the talker's own speech; the mesh adds about 0.5 s before the stream sounds.
"Short of best" is the true SNR of the first-ranked node under that of the room's best, for seated talkers.

| rooms | missed | streams too many | found after, median (worst) s | short of best, at birth / later, dB | ms a refresh, mean (worst) |
|---|---|---|---|---|---|
| 6 meeting | 0 | 0 | 1.1 (3.8) | 0.20 / 0.11 | 10 (24) |
| 6 lively | 0 | 0 | 1.2 (1.8) | 0.20 / 0.20 | 16 (36) |
| 6 babble | 0 | 0 | 1.3 (7.4) | 0.21 / 0.21 | 31 (64) |
| 6 of 6 nodes, 3 talkers | 0 | 0 | 1.2 (10.1) | 0.18 / 0.20 | 4 (9) |
| 3 of 120 nodes, 10 talkers | 0 | 0 | 1.1 (5.3) | 0.08 / 0.08 | 31 (67) |
| 60 drawn as for the guard's training | 0 | 7, all walkers | 1.2 (7.0) | 0.16 / 0.13 | 13 (66) |
| 15 walking: 440 s, three walks each | 0 | 7, all walkers | 1.1 (2.2) | 0.06 / 0.04 | 14 (47) |
| 3 of 300 s with very rare talkers | 0 | 0 | 1.1 (2.1) | 0.13 / 0.03 | 7 (60) |

So it costs 0.02 to 0.06 of a core; on a crowded machine the same refreshes took up to twice as long. It holds 3.4 MB for
60 nodes, the same after five minutes as after one, and peaks at 13 MB (25 MB for 120 nodes).

**The misses.** One of the 15 walking rooms had more than one change of stream. In three, a stream carried the wrong
talker for a while: for 2.5 s, 7.5 s and 46 s. A talker who moves wholly in silence in a meeting's first
minutes gets a new stream. Talkers are told apart by place, so a newcomer who takes over a chair takes over its stream.

In the whole mesh on virtual time (7ef8bd0), nine runs of `crashes` and `partitions` and eight of `meeting`, `lively` and `babble`
had no ghost and no change of stream, with `first_word_s` from 1.5 to 1.9.

## Ghosts

The first version (24b2016) believed any place that was coherent twice, and made 7 streams too many in two rooms.

| test that a talker must pass | what happened |
|---|---|
| be the strongest source of some slot (2cf55e6 has the weaker form) | Echoes seldom are, but nor are quiet talkers in babble: the slowest in a room took 7.7 s on average, against 2.6 without it (8 rooms). Dropped. |
| no node hears it earlier than its strongest nodes do | The best single test of an echo: 90% of true sightings had under 0.04 of their weight early, and 90% of false ones about 0.1 or more. Once one node was excused: a talker right over one of a few nodes had been refused for good. |
| it does not stand out in the same bins as a stronger source | Needed with 6 nodes, where no other test parts an echo. At first two sightings of one talker vetoed each other, hence "stronger". |
| it rises 9 dB above the noise floor | Meant for ventilation, and not enough: a vent is only measured while people talk, and their reverberation lifts it. One such stream lasted 100 s. |
| **the nodes that cohere with it are those that it makes louder** | What ended the vents. Without it, 4 ghosts in the 60 varied rooms; with it none. |

With the last in place, taking out the second or the third alone changed nothing in those 60 rooms. They stay for the
small and the dry rooms where they were found to be needed.

Two wrong guesses here dropped real talkers. Coherence slowly falls as a fingerprint learns the echoes and claims more
reverberant bins, so after four minutes a talker could fail the last test; now one that has passed it eight times is
never doubted again. And in rooms from another simulator, with 20 nodes strewn far apart, no talker was ever clear: one was
found only at 89 s. A lift of 3.5 dB now counts by itself, and that talker is found at 13 s.

Learning the echoes matters less than the prototype said, once each node's delay is followed: with the direct path alone,
the 60 rooms had the same number of streams, and one stream that held two talkers for a moment.

## Ranking the nodes

Fitted to the true SNR in 20 rooms; the loss from taking the first-ranked node, after two hearings / after all:

| score | short of best, dB |
|---|---|
| level in the talker's bins | 1.40 / 1.46 |
| coherence of the direct path (24b2016) | 0.60 / 0.37 |
| level over the node's noise floor | 0.26 / 0.43 |
| earliest arrival | 0.19 / 0.31, but one fast clock would win it |
| level over the node's level in other bins, and coherence | 0.22 / 0.15, but needs a record for each talker |
| **level over the node's usual level, and coherence** | **0.22 / 0.21** |

On the 60 fresh rooms the choice loses 0.13 dB, and coherence alone 0.35.

## Talkers who move

The rules for silent walks in this section and the next are in 8b0c606; those for steps and distances remain.

A walker is sighted afresh each half second, and linked to whoever was a step away. The hard case is a walk that starts
in silence, or is wholly silent. Pitch and the balance of ten bands pick the right one of six to eight voices 70% of the
time after a second and 79% after two. That is enough to choose among the silent when someone is heard walking, and far
too little to tell a known voice from a new one. So a silent walk is believed only once every talker has been known for
90 s and heard often. How readily it is then believed is a plain trade:

| doubt given to "a newcomer" | changes of stream in 12 walking rooms | streams that mixed talkers, when every newcomer in 27 rooms was put to this test |
|---|---|---|
| never believed | 26 | |
| **1.5** | **14** | **21** |
| 1.9 | 13 | 44 |
| 2.4 | 11 | 62 |

So about one latecomer in ten starts in someone else's stream. It mends itself: whoever speaks from a talker's seat
gets that id back, and the other place is barred from it.

A seated talker may step only 0.25 m between hearings. At 0.45 m (7ef8bd0) there were 3 fewer changes of stream in 123
rooms, but a walker who passed a talker carried that stream off for a minute. Replacing a moving fingerprint outright in
place of averaging (also in 7ef8bd0) changed nothing, 23 streams too many against 24, and was removed.

The distance between two places first used only the nodes that both reached. Two talkers at opposite ends of a room
could share three, seem to be in one place, and be merged. Now the shared nodes must hold 40% of the weight of each.

## The stream that a walker leaves behind

A talker who walks in silence before all are familiar is taken for a newcomer. The old stream lived on, mute, and broke
the 1 dB promise whenever they spoke alone. Ending a stream wrongly costs only a change of id, so it needs far less proof
than a merger. A talker is now dropped who was heard 40 times, has been silent since a newcomer appeared, and has that
newcomer's voice (unlikeness under 0.4) once the newcomer has sat still and been heard four times. Streams founded along
the way go too. The 40 hearings do the most: with 25, 2 of 38 meetings lost a stream, and with 32 or 40 none did.

The survey alone, without and with the rule, on LibriSpeech with 2% of sketches lost. The rule was chosen on 95 other
rooms; among those, it also changed nothing in any of the 52 where nobody walks.

| fresh rooms | end with a mute stream | walker heard while one lives, s | a wrong stream ended |
|---|---|---|---|
| 36 of 130 s, with a walk of 4 m at 60 s | 20, now 5 | 571, now 91 | 2 |
| 19 meeting, 6 lively, 1 babble | 0 | 0 | 0 |
| 33 of 240 s with very rare talkers | 0 | 0 | 2 |

In the 20 rooms, the median spell fell from 32 s of the walker's speech to 1.8 s. In three of the five that are left the
walker was heard for under 2 s; in the other two, one of two old streams survived. The walker still changes stream:
handing the old id back was not tried, since each wrong ending above would have been two people in one stream. A
coordinator counts hearings afresh, so for a while after an election the rule does nothing.

In the whole mesh on virtual time (91d65f3), four of the rooms that the rule was chosen on, each of which had broken the
promise in 100 frames or more, now do so in 1, 5, 6 and 124. The last has a ghost stream; its cause is not known.

## A new coordinator

Every node keeps the latest signature of each stream (about 380 bytes), and a successor adopts them. With the survey
replaced every 19 s and 15% of sketches lost, 102 varied rooms had one ghost. What that trial missed, a run of real
processes found: a node that has only just restarted can win the election with no signatures, and it founded every
talker again. Now it asks the nodes in turn, surveys nothing for up to 4 s meanwhile, and failing that gives a stream to
the talker whom its reference hears best. A few nodes cut off from the room start no streams.

Killing the coordinator and half of 24 nodes every 13 s then showed one more fault, in one run of nine. Restarted nodes
come back up to 0.9 ms off, so a talker seemed to have moved and was founded again, and the old stream went mute: 70
frames broke the 1 dB promise. Now a talker who has not been heard since its nodes came back, or since a change of
coordinator, claims any new place within 0.8 m that has the same best nodes and a like voice. That run now has 1 such
frame, and of 15 runs none changes a stream; one still has a ghost, born 6 s after a fault, whose cause is not known.
The price: in the trial that replaces the survey every 19 s, 4 streams in 108 rooms held two talkers for a while, not 2.

## Broken microphones

All are judged against the rest of the room, so the signal's level does not matter. All 63 faulty nodes in the 105 rooms
were named. A low crest factor alone took a pure vowel at the nearest node for clipping, in 4 of 12 rooms, which is the
worst node to lose. So clipping must also stop at the same peak five times, and a later peak above that one acquits.
In one of the 105 rooms sound nodes were still set aside, one of them for 105 s.

## Not done

Coherence does not trim the clocks' rates. A mouth that sways 3 cm moves a delay by up to 90 us, and 0.3 ppm takes five
minutes to do as much.
