*Current.* It replaces the ledger of purity in [spent-streams.md](spent-streams.md).

# A stream's sound is counted where it is published

It ends the bursts of misses that come of covering frames and fallbacks. **It does not end those in which a head is sure of the wrong person,** and the goal of 1 miss in 1,200 frames has not been shown. No whole day has been played with it.

## The problem

In 38 hard rooms, 754 of 884 misses were in streams that had become a louder person's ([DB1](bugs/DB1-a-stream-became-another-persons.md)).
A head's ledger saw neither the gateway's fallbacks nor what other heads had sent. And it kept streams pure by muting known risks ([DB3](bugs/DB3-muted-for-purity.md)).

## The design

A purse is one number: the sum of each published frame's energy times (its chance of a turn - 0.65). The frame that would make it negative is left out, and the stream ends.
Another begins, on time, at a frame with a chance of 0.8. After a second the gateway also has the coordinator end the stream in the plans.

The purse is a part of a stream's position. So a frame that is chosen twice is counted once, and a twin's mirror has it with no code of its own. Any other successor gets a byte for each stream from the announcement.

## Options

Each room was played once, with the radio's old draws. One room varies by 1 to 2 dB, and any change shifts its draws. Each cell has misses and gain in dB.

| Room | ec6774fb | No price of impurity, and no purse | With a purse |
|---|--:|--:|--:|
| 810030 | 418, 5.7 | 0, 10.8 | 0, 10.7 |
| 990025 | 118, 7.2 | 234, 5.0 | 7, 6.8 |
| 810010 | 14, -0.1 | 1, 2.1 | 0, 0.5 |
| 810011 | 45 | 38, -3.0 | 2, -2.8 |
| 810002, jammed | 156, 2.4 | 68, 2.5 | 3, 1.0 |
| 810001, jammed | | 7, -2.1 | 38, -2.2 |

So deleting the price by itself took 810010's silent misses from 12 to 0, and the purse by itself took the captured ones from 340 to 0. The rule against silence at 2.5% came later, and was not played by itself.
The last column let loudness open a purse, and counted the heads' logs. Both were then taken out.

- **A tester's prototype** kept the head's ledger, marked frames as sure or doubtful, and reopened a stream after 3 s with no gap. It took 884 misses to 204 for 0.3 dB, but took four jammed rooms from 0 wrong links to 15.
- **The break-even.** In replays of three jammed or amplified rooms, 0.5 and 0.6 left a stream captured with 79 to 100 silent frames in the other's turns, and 0.67 left none. Opening at 0.9 lost 70% of one stream's first voice, and at 0.8, 48%.
- **Wrong guess: that loudness can open a purse.** In jammed panel 810001 that made streams of one frame, and six links to somebody else.
- **Wrong guess: that a jam can be left uncounted.** See the middle row of the jams below.
- **Wrong guess: that a spent stream can stay in the plans for good.** That would save the next turn's first second. But an erasure takes a gap between two streams of one plan id for speech that is yet to be saved, and would destroy what others said in it.
  So the plans end it too, and a stream that begins before they do says in its id that it follows a rest.
- **Counting an outage by the heads' logs** cut streams that `test_the_words_of_an_outage_have_their_names` needs whole.
- **An empty purse for a successor** ends a resting stream at its first covering frame. The successor would then be little but a neighbour's voice.

## Fresh rooms

`benchmarks/misses.py` with the readers for reported figures, from seed 840000, against 30fd2895. They are keynotes, panels and a few boards, so they are harder than a day. Two more rooms had no pair when time ran out.
The calm rooms and the takeovers were played before jams were counted, which matters to them only when a head is unheard for over four frames. **The jammed rooms chose that count, so they are no longer fresh.**

| Rooms | | Misses; the worst room | Gain: median; mean | Ghosts | Unlinked | Wrong links | Degraded, median | Late, mean |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 15 calm | Before | 339; 243 | 9.0; 8.5 | 30 | 39 | 10 | 2.7% | 0.2% |
| | After | 293; 284 | 8.7; 8.6 | 28 | 16 | 9 | 2.4% | 0.1% |
| 3 with two restarts of the gateway | Before | 1; 1 | 1.9; 0.3 | 6 | 7 | 0 | 11% | 8% |
| | After | 1; 1 | 0.4; -0.8 | 6 | 7 | 2 | 13% | 10% |
| 8 with two jams | Before | 1,491; 1,254 | -2.0; -2.8 | 13 | 2 | 4 | 20% | 11% |
| | Jams not counted | 2,125; 1,175 | -6.9; -4.9 | 17 | 7 | 4 | 23% | 12% |
| | After | 164; 130 | -1.2; -1.1 | 18 | 13 | 8 | 20% | 10% |

In the calm rooms the gain changed by +0.1 ± 0.4 dB. Without keynote 840060 their misses went from 96 to 9, in about 21,700 frames. The rooms with restarts lost 1.1 ± 0.3 dB, with more late frames. That was not traced.
**In jams it trades identity for the promise:** a ninth of the misses and 1.8 ± 1.0 dB more, but 4 more wrong links and 5 more ghosts. The aim was no more of either. Leaving jams uncounted kept the links, and not the ghosts.

## What is left

| Kind | Seen |
|---|---|
| A burst that the checker lays to identity. The head is probably sure of the wrong person. | 283 of the calm rooms' 293 misses, all in 840060 |
| A jam that begins in a stream's turn, a stream that is born in one, and a gateway's outage. None of these is counted. | Probably 840011's 130. It was not traced. |
| A stream that goes on by a plain link keeps the purse, though it has none of the speech that paid for it. | By reading |
| Single frames, at risks under 2.5% | 10 in the 15 calm rooms |

Not tried: real processes, words, receptions and workshops, `separate`'s gain, and a room of real builds of both protocols.

After these figures, the count was limited to a jam's first 10 s: see [PU2](bugs/PU2-a-spent-talker-has-no-stream-in-a-jam.md). The jams above last 8 s, but their queues may outlast that, and they were not played again.

## Against 0.5.0

`benchmarks/misses.py` at ec6774fb and at 8c61db06, with the readers for reported figures, from seeds 871000 and 871100. Nothing was tuned on these rooms. Three of 28 calm rooms had not ended when time ran out.
The two commits draw the radio's losses differently, and differ in much besides the purse. Each cell has ec6774fb first.

| Rooms | Misses | The worst room's | Gain: median | Gain: mean | Ghosts | Unlinked | Wrong links | Remarks missing | Degraded, median | Late, mean |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 25 calm, 65,000 checked frames | 254, 115 | 142, 34 | 8.6, 8.0 | 8.1, 7.8 | 36, 29 | 18, 21 | 6, 6 | 16, 21 | 1.9%, 1.9% | 0.04%, 0.08% |
| 4 with two jams | 385, 85 | 233, 83 | -1.9, -1.4 | -2.1, -0.6 | 13, 4 | 12, 10 | 1, 0 | 3, 3 | 22%, 20% | 18%, 13% |

In the calm rooms, misses went from 1 frame in 256 to 1 in 566, where 1 in 1,200 is needed. **The median gain fell by 0.6 dB, where 0.3 is allowed.** In pairs the change was -0.3 ± 0.3 dB, and one room lost 4.8 dB.
Room 871006 went from 3 misses to 34. None of this was traced.
