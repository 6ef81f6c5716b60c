*Replaced by [spent-streams.md](../spent-streams.md).* It follows [purity.md](purity.md).

# A stream is silent only while it is sure of its talker

**The rule mends the cases that were traced, and hardly lowers a day's misses:** 568 against 594 in 60 fresh rooms. It makes more ghosts, and more leak.

## The problem
Three rooms with loudspeakers had two thirds of the misses of 0.4's real day (KN29). They were played again at 7da82d50, without the clear signal, and with a log of each guard and of the coordinator's beliefs.

| Room | Misses on that day | Played again | Where they were |
|---|--:|--:|---|
| 900266 | 463 | 435 | A double waited for its track, and so had no filter. Doubts opened it for 7 s, and the presenter became most of its sound. Each silent frame in the presenter's turns then counted. |
| 900240 | 351 | 91 | 65 in a stream that was born of the presenter's voice, and then muted it for 7 s. 25 as the presenter walked between two tracks. |
| 900241 | 563 | 53 | 40 in two streams that rested while their talkers spoke at new tracks. |

So only the first was reproduced in full. In 12 rooms with the training readers (seeds 7006 to 7040), 109 of 143 misses were under loudspeakers, in streams that had carried under 2 s of speech.

## The rule
- A stream that began under another's amplified voice mutes nothing until it has carried its talker for 2 s, and for half of its time. If its turn ends first, so does it. The heartbeat says so by a doubt of its own track.
- Under loudspeakers no stream waits. It ends, and its talker's next words open a linked one.
- A doubt whose place has sounded for 2 s, in another stream, is never muted. A fresh one is muted only under loudspeakers, and only once other sound is a quarter of the stream ([P61](../bugs/P61-neighbours-behind-a-roving-microphone.md)).

## Fresh rooms
`micmesh day --real --first-seed 900400 --kinds keynote,panel,board --no-words`, with the readers that nothing is trained on, once each. Each cell has 7da82d50, and then 3c66152e.
The second also has [F6](../bugs/F6-a-passthrough-can-miss.md)'s and [KN28](../bugs/KN28-a-takeover-joined-two-people.md)'s fixes, and lets every fresh doubt pass the gate. No change was measured by itself. Workshops and receptions were not played.

| 20 each | Misses | Worst room | `snr_checked` | Degraded, % | Leak, dB | Ghosts | Gain, dB | `der`, % | Wrong links | Unlinked changes |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Keynotes | 232, 137 | 96, 27 | 27,968, 28,761 | 1.4, 2.4 | -38.1, -42.0 | 4, 12 | 6.3, 6.7 | 9.8, 11.2 | 0, 3 | 5, 14 |
| Panels | 245, 201 | 68, 35 | 31,609, 31,483 | 1.4, 2.0 | -31.4, -30.9 | 9, 16 | 6.7, 7.5 | 11.5, 14.2 | 0, 2 | 8, 10 |
| Boards | 117, 230 | 57, 179 | 32,338, 32,334 | 1.1, 1.3 | -26.6, -22.0 | 7, 6 | 7.2, 7.5 | 8.9, 10.3 | 3, 1 | 4, 2 |
| **All** | **594, 568** | 96, 179 | 91,915, 92,578 | 1.3, 1.9 | -31.1, -26.5 | 20, 34 | 7.1, 7.0 | 10.1, 11.9 | 3, 6 | 17, 26 |

Leak and gain are medians, and shares are means. Rooms with over 50 misses went from three to one. No other promise was broken by either.
With an earlier form of the rule, the three traced rooms missed 1, 3 and 42 times. Any change sends a room down another path, so that proves little: room 7016 went from 23 to 82.

## What is left
Four of the rooms that got worse were then traced, so those seeds are no longer fresh. Nothing was changed for them.

| Room | Misses | Cause | To try |
|---|--:|---|---|
| 900477 | 179 | With no loudspeakers, one wrong doubt of 1 s made a rare talker's stream a loud neighbour's. The rule did not touch that. | Bound every doubt by the stream's purity, and count backfill and fallbacks in it. |
| 900440, 900411 | 15, 7 | **The rule's own doing.** A real remark of under 2 s is followed by 2 s of the presenter, whose stream it then is. The gate mutes those frames. | Do not open a stream whose head has filtered most of its speech. That picks 4 of 27 traced streams, and no double. A voiceprint will not do: 900240's double was unlike the presenter. |
| 900460 | 27 | A presenter's own voice, sent in doubt, counts as other sound, until doubts are muted again. | Never mute a doubt of a talker who holds the microphone. |
| 900460, 900411 | | **The rule's own doing.** A double ends with each turn, and is born again under a new id. | Give no new stream to a track whose last one ended so. |

## Doubts and the gate
A stream's `active` came from the filter of its talker's old place, so exports muted the first words after a change of seats (SP3). At first every frame that was sent in doubt got 0.5, which passes the gate.
**That was a wrong guess.** In the 12 rooms above, most such frames were not in their talker's turn:

| The doubt | In their turn | Not |
|---|--:|--:|
| The stream is about to move there | 19 | 9 |
| It waits there | 45 | 41 |
| Of another stream's place | 49 | 78 |
| Of a place with no stream | 41 | 351 |
| None listed, as just after one | 24 | 185 |

It gave 22 short remarks of 75 a wrong name, against 12, and saved one. So only the first two kinds pass, and the second for at most 2 s.
Speech that no stream has passed is fetched into a nameless one. The `der` above is from before that, and was not measured again.

## Splices at a measured lag: not built
The proposal was to measure the lag between two microphones at each change of reference, and to begin a linked stream if it is more than travel allows.
No station knows how far apart two nodes are, so the only bound is a room's size, some 60 ms. The jumps on record are of 2 to 6 ms. That is reasoning, and was not tried.
None of the 120 runs above had a jump, nor did six under `storm`, so KN36 and KN40 are still untraced.
