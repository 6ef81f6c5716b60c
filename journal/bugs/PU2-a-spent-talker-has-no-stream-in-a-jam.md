# PU2: A talker whose stream a jam has spent gets none until it is over

State: partly fixed

Found by: a tester of [the purse](../breaking-the-purse.md). It came with 06df9a66.

**How it showed.** The radio had 450 kbps, in rooms of five talkers. What a spent talker then said was in no stream of theirs, live or saved.

| Room | Speech in the jam | In no stream of its talker's | In no nameless remark either |
|---|--:|--:|--:|
| Real processes, a jam of 40 s | 41 s | 26 s | 17 s |
| Virtual time, 50 s | 50 s | 38 s | 10 s |
| The same at ec6774fb | 50 s | 0 | 0 |

The strict judge calls it `plain_gap`: in a third room, on real processes, a talker lacked 41.9 s, and had spoken for 8.7 s of it. Those words are in the room track, and in the other streams' bare microphones.

**Cause.** With no head, loudness can shut a purse, but only a head's word can open it. In a long jam that happens to most talkers, and not only to rare ones.

**What was tried.** [The purse's page](../the-purse.md) has both simple ways out. Leaving a jam uncounted gave 2,125 misses of 1 dB in eight rooms, against 164. Letting one loud frame open a purse gave six wrong links in one room.

**A second try** opened a purse when its reference had been the loudest for 0.4 s, once a spell with no head had lasted 10 s.

Opening so from a jam's start was played in four rooms with two jams of 8 s. Their misses went from 158 to 511, and each lost 0.9 to 4.6 dB. Their ghosts went from 6 to 7, and wrong links from 7 to 3.
The limit of 10 s was set so that those jams stay as they were. What opening costs in a long jam was not measured.

**It mended little on real processes.** In a room with a jam of 30 s and 29 s of speech in it, 15 s were still in no stream of their talker's. Three runs before it had 13, 17 and 18 s, and one of ec6774fb had 3.5 s.
Two talkers who spoke for 6 s each got no stream in the jam, though nameless remarks later had nearly all of it. That was not traced. In the audit's room, a talker still lacked 31 s, and the strict judge found no `plain_gap`. Each was one run.

**Fix.** After 10 s with no head, every purse opens and nothing more is counted. That undoes the count for long jams, in which [DB2](DB2-a-jam-filled-resting-streams.md) is thus back: a missing talker is the worse bug.
In that room of real processes, 0.1 s of the 29 were then in no stream of their talker's. That was one run, and the misses of a long jam were not measured. A talker can still lack a jam's first 10 s.

**The words of those 10 s are now fetched after the jam.** The gateway notes each frame that a shut purse leaves out with no head's word, by the talker's track.
When the second look detects speech at that track, another talker's bare microphone no longer counts as carrying it. So it becomes a remark, which is linked to that talker at once, and is in their file of an export. No purse opens for it.

In four turns of two scripted rooms, with 140 kbps for 9.5 s, three were in no file of their talker's before, and none after. At 200 to 350 kbps, 11 runs lost no turn in the first place.
`benchmarks/misses.py` played twelve rooms with two jams, with the voices for development: 850000 to 850003, 850005 to 850007, 850011, 850012, and 850015 to 850017. Seven gave the same line.

| | Misses | Without room 850003 | Ghosts | Unlinked | Wrong links | Gain | Degraded | Late |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 1,025 | 802 | 22 | 23 | 14 | | | |
| After | 815 | 802 | 23 | 20 | 13 | 0.0 ± 0.1 dB more | 0.4 points more | 0.3 points more |

Room 850003's fall is probably chance, since a fetch shifts the radio's draws. So may be room 850001's loss of 0.6 dB, with 10% of frames late where 5% were. It was not run on real processes.

**What is left.** The talker still has no *live* stream for up to 10 s. The remark has a nameless stream's id, and its words are in the others' bare microphones too, as at ec6774fb.
A successor has no such notes. A remark whose microphone has mostly another voice stays nameless.

**Tests.** `tests/gateway/test_words_behind_a_shut_purse.py`, and `tests/gateway/test_purses.py::test_with_no_head_a_spent_talker_who_speaks_has_a_stream_again`, whose case of 2 s is an expected failure.
