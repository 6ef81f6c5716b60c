*Current.*

# One reconciler keeps the record

**The problem.** Speech that no stream had carried was found by [a reader of the coordinator's log](owed-speech.md), by levels in a jam, and by a microphone that was fetched when a wait ran out.
Each kept its own marks of how far it had come. A successor rebuilt those by guessing: from the extents of stored streams, from the last 8 s, and from the present plan.
Three bugs were those guesses: [YS3](bugs/YS3-a-restart-lost-a-waiting-remark.md), [X21](bugs/X21-nobody-is-found-in-a-jam.md) and [XK4](bugs/XK4-a-standby-added-speech-to-a-saved-meeting.md).
The cure also had two costs. Every remark was one more "talker", and a second look degraded live frames.

[The reconciler](../docs/internals/record.md) stores the spans that are settled. One pure function says what is left to do.

## Where the settled spans are kept

| Option | Outcome |
|---|---|
| Only in the announcement | As before. It dies when every node reboots, and one mark cannot describe holes. |
| In the archive's summary | Not built. The gateway's own disk would lack it, and it is written only with frames. |
| A fact in each meeting | Not built. A meeting's document can be 300 kB, and would travel whole every few seconds. |
| One fact of the room | **Chosen.** It changes every 4 s while the room listens, and never otherwise. The announcement carries its first unsettled slot, for a standby that lacks it. |

The spans are slots with their time base, and not dates. Within one time base no clock can then move them. Across two they are placed by dates, and can never reach into the new one.

The announcement gives the stored mark, and not the freshest. A bridge's devices release their sound by it, and a successor after a restart knows only the stored one.

## What a predecessor had published

| Option | Outcome |
|---|---|
| The gateway's journal, and else a guess by the plan | As before. A standby has no journal, and a close ends the plan's groups (XK4). |
| The nodes' logs of the plans | Not built. They say who was planned, and not what was published. |
| The archive's frames | **Chosen.** They are read without their sound, 4 s at a time, and only where there is a detection to judge. |

So such a detection waits while the archive is away. Nothing can be called saved then anyway. An erased frame counts as having carried its own talker, or their words would be fetched again.

## No time limits

A span used to be given up after 100 s, or after 70 s across a power cut, and one microphone was fetched for it. [The room track](room-track.md) now has that microphone, so a span waits for a tracker for as long as nodes keep sound.

- **Nodes write only the spans that wait.** To write all from the first of them on would make a starved room code its sound for the rest of the meeting.
- **A first version made nodes write as soon as a shortage of processor time ended.** `test_a_stall_costs_gain_and_nothing_else` failed. They now wait for 60 s while a room is or lately was starved, and otherwise for 6 s.
- **A look leaps over time that no node has,** by 33 s a request. At the pace of the recording, a power cut of 40 minutes would have kept its meeting unsaved for 40 more.
- **A first version went no faster than the sound had been recorded.** Nodes then had an outage's sound on their disks for 12 s longer than a test allows. The spare air now sets the pace alone.
- **A room with no stored spans is an upgraded one.** A first version took all of its last meeting for unsettled, unless that was called saved, and named it as a gap. It now begins at the earlier release's last frame, or at its `Unfetched`.
- **Levels in a jam are gone.** They had only made up for a look that could be lost or late.

**The cost is time.** A jam's newcomer comes after the second look, which takes about as long as the jam did in a small room, and longer than it in a large and lively one. Until then the nodes have that sound on their disks, and the meeting is not saved.
A room that stays short of processor time gets its second look only once it stops listening. After a power cut, the gap that an export names begins up to 10 s before the cut.

## Repair and the present

Every node used to answer a second look with its next batch of sketches: 1.5 Mbps for a quarter of each second, in a room of 40.

| Option | Outcome |
|---|---|
| Look only while live traffic is under 2.5 Mbps | Not kept. In a lively room a remark would wait for the close. |
| Nodes spread their answers, to fill 40% of the spare air | **Chosen.** |

One room of 40 nodes and three talkers at once (seed 102) ran on virtual time, with three deaths of the coordinator. These are the degraded frames of turns, among the 1,000 frames of the 8 s after each.

| | First | Second | Third | Late, in all |
|---|--:|--:|--:|--:|
| f19b7a90 | 154 | 132 | 117 | 4 |
| The reconciler | 6 | 2 | 1 | 0 |
| Later, with the air alone setting the pace | 2 | 2 | 0 | 0 |

## A remark goes to its person

Three board rooms of 8 people, with clatter, had 20 nameless streams in 17 minutes at f19b7a90. Each was held against the truth.

| Streams | What they were | What is done |
|--:|---|---|
| 6 | A person's words before their first stream, or between two | Linked, once that track feeds a stream |
| 5 | Words at a track whose stream had missed them, or seemed to | Linked |
| 9 | A noise, or a second detection of a talker who was being carried | Not fetched, unless it is taken surely for speech |

The rows were sorted by a model, from the detections and the true turns.

| Option for the link | Outcome |
|---|---|
| Fetch the remark under its person's plan id | Not built. The stitcher gives each moment of a plan id once, and would drop it beside their own silent frames. |
| Link all remarks to one "Someone" | Not built. The count would look right, and each link would join two people. |
| Link to whichever stream the track feeds 5 s later | Of 13 links in four rooms of `benchmarks.remarks`, at least 3 were to the wrong person. The coordinator had guessed, and nobody had spoken there again. |
| Link once the track has fed one stream for 4 s of speech | **Chosen.** The three board rooms had 13 such links, and none joined two people. Two were of noises, which then passed at a track. |

A link by place is still a guess. So it does not make its talker `is_guessed`, and erasing that talker puts the remark in doubt.

**One slot can be a remark.** A guest's vote passed the chair's gate by chance, for all but one of its detected slots, and the export had 60% of it. One slot now counts, if no stream is its talker's and both its windows are sure.

**Which sounds have words.** The detections' chances used to be added up, so a door that was heard ten times at 10% passed. Their log odds are now added up, and only those above evens.
A sound with no track needs 5, and one at a track needs 2. The noises of the board rooms had 0 to 7.4, and only one had over 5.
A first threshold of 8.5 kept that one out too. But it lost two true remarks of 33 in one room of `benchmarks.remarks` (seed 8000), which had 5.3 and 6.1.
With 5, that room still had one remark in no stream, where it had none before the reconciler. It was made over another talker, and is in the room track. It was not traced. A second room (seed 8005) had none missing either way.

| Board rooms of 8 people, on virtual time | Talkers listed: f19b7a90; now | Nameless streams | `remarks_missing` |
|---|--:|--:|--:|
| 40 nodes, 7 minutes, seed 122 | 15; 9 | 6; 3 | 0; 0 of 112 |
| 24 nodes, 5 minutes, seed 123 | 16; 9 | 7; 4 | 0; 0 of 92 |
| 24 nodes, 5 minutes, seed 124 | 15; 9 | 7; 7 | 0; 0 of 80 |

Each was played once, with development voices and the first thresholds, which were chosen on these rooms. In two of them the ninth talker is a named stream, and in one a cough in the last seconds.

### The long meeting

A board room of 8 people on 40 nodes (seed 122, half an hour, with clatter, interjections and two walks) was played once on virtual time at e3442674, with the recorded speech that is kept for figures.
**It was stopped after 13 of its 30 minutes, and by then it listed 11 talkers, where 10 are allowed.** They were counted from its events as `talkers_listed` is, and no other check was run.

Each person had one named stream throughout. There were 17 nameless streams, of which 14 were linked. The other three are the extra talkers, and each is about a second of somebody who has a stream:

| At | What the true turns show |
|--:|---|
| 574 s | A talker's first words, over another |
| 697 s | An interjection of 0.6 s, over another |
| 727 s | The middle of a turn, with nobody else speaking |

So the count grows by remarks that no link joins, and not by named doubles. Why those three got no link was not traced. Both of their talkers' streams went on, so the remarks probably had no track.
One link looks wrong: a remark at 687 s went to a talker who was silent then.
A fresh room of 24 nodes and 10 minutes (seed 125) was then played with the thresholds of 5 and 2. It listed 9 talkers, and missed none of 168 turns. One door was the ninth, and another noise went under a talker.
No meeting of half an hour was played. At that rate it would list about 11.

## What went

| | f19b7a90: lines; conditions | Now |
|---|--:|--:|
| Finding what is missing: the reader, remarks, strangers and levels; now `gateway/record/` | 514; 112 | 751; 114 |
| The same inside playout and takeover: `owed.py`, `streams.py`, `inheritance.py`, `shortfall.py` | 931; 279 | 820; 242 |
| Nodes: the log, the second look, the spool and the sketcher | 641; 149 | 743; 160 |
| Linking remarks, which is new | | 63; 12 |

So the conditions stayed level, and the lines rose, since they are no longer squeezed. What went is mechanisms:

- Strangers, nodes' levels, the message `Levels`, and the bands in `Rankings`.
- The writing of the fact `Unfetched`, and the 8 s that every successor judged again.
- Three looks back, and four time limits. The microphone that was fetched when one ran out.
- The guess by plans, and the reading of the journal for what was carried.
- About a dozen marks, among them `read_slot`, `inherited_until`, `saved_until`, `heard_from`, `unjudged_from` and `unfetched_at`.

**What stayed.** The streams of planned talkers are still made up for inside playout, by the logs of the plans and by marks of their own (`playout/owed.py`). `playout/breaks.py` still has a rule for each way in which a stream can break.
The reconciler only waits for those. Moving them was not tried, for lack of time. Nor did the new code run beside the old in the explorer, whose scripted tracker detects nothing.
