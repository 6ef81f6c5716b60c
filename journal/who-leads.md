*Current.*

# Who leads when gateways stall

## The problem

A twin's patience came from its leader's stalls: four times the longest, and three times that in a starved room. So the worse a leader was, the safer was its place
([TV4](bugs/TV4-a-late-leader-keeps-the-room.md)). A real failure after a hiccup was met late, or not by the twin at all ([TV2](bugs/TV2-a-hiccup-delays-the-next-takeover.md)).
But that patience was also all that kept two like machines from changing places. Four rules set the wait, in three files.

## The rule

`twin/stalls.py` is one record, kept once for each gateway. `Form` in `twin/judge.py` sums the two up, and pure functions of it give every wait.

- **The wait is counted back from the deadline:** a frame's 250 ms, less 50 for the takeover. The roll call begins 45 ms before that, since 60 real nodes take 29 to 37 ms to answer, and not the 10 that were allowed.
- **Only the twin's own stalls lengthen it.** It is 30 ms, and the twin's jitter, and the sum of its last minute's stalls beyond 25 ms each. Those of the last 5 s count four times. It is never over 375 ms.
- **A leader that loses 15% of its time, and three times the twin's share besides, gets only the 30 ms,** whether or not a frame is due.
- **A deposed leader is told its stalls.** For a minute it bears with one as long, and it does not call its successor worse. If it still stalls as a twin, it waits the longest.
- **A leader is cut off only by time in which it ran,** and the twin's own stalls are added to that wait too.
- **A leader that never falls silent is judged by its frames** (`twin/lateness.py`). It goes if for 5 s a tenth of them are late, and it is woken four times as late as its twin.
  Its first 10 s do not count. A gateway that was replaced so does not do the same for ten minutes.

A twin measures itself by how late it reads each beat. That is a hundred samples a second at no cost, and it takes in the cable ([QC4](bugs/QC4-a-lossy-cable-of-the-standby.md)).

## What real gateways do

These are real processes on three cores of a Zen 5, one run each. Other programs ran there at the lowest priority.

| | One room, 35 s | Four rooms, overloaded, 50 s |
|---|--:|--:|
| The leader's longest gap between beats | 18 ms | 30 to 35 ms |
| Beats that the twin read over 20 ms late | 9 | 69 to 104 |
| The latest of them | 61 ms | 52 to 122 ms |
| How late the leader's loop is woken, against the twin's | | 1 to 3 times |

So on one crowded machine a twin suffers more than its leader's beats do, and its own record protects the leader. Neither of two such runs had a takeover, one before the change and one after.
The 25 ms that are harmless come from the first column, and the factor of four from the last row.

## Figures

`python -m benchmarks.stalled_gateways`: a stubbed room on virtual time, six seeds. Machines stall for a minute, and the leader then loses its power. Before is 8fe20517, and after is 6c43d320.

| Stalls | Takeovers before | After | From the cut to the takeover, s: before | After |
|---|---|---|---|---|
| None | 0 | 0 | 0.04 to 0.12 | 0.04 to 0.12 |
| Leader 33%, of 20 to 200 ms | In 4 rooms | In all, by 0.9 s | 0.23 to 0.46 | 0.37 to 0.45, and 1.38 |
| Leader 33%, of 25 ms | In 1 | In all, by 1.5 s | 0.30 to 0.39 | 0.37 to 0.44 |
| Leader 36%, twin 1%, of 25 ms | In 1 | In all, by 1.0 s | 0.17 to 0.39 | 0.37 to 0.44 |
| Twin 33%, of 20 to 200 ms | 0 | 0 | 0.37 to 0.46 | 0.37 to 0.46 |
| Both 33%, of 20 to 200 ms | 1 in all | 1 | 0.23 to 0.38, and three of 1.3 to 1.5 | 0.23 to 0.46 |
| Both 33%, of 20 to 300 ms | 1 | 1 | 0.37 to 0.47, and three of 1.4 to 2.0 | 0.29 to 0.41, and 1.72 |
| Both 12%, of 25 ms | 0 | 1 | 0.29 to 0.39 | 0.37 to 0.38 |
| The same, with a long tail | 2 | **3, two in one room** | 0.31 to 0.49, and two of 1.5 | 0.37 to 0.49 |
| Both 15%, of 2.5 ms | 0 | 0 | 0.10 to 0.19 | 0.07 to 0.21 |
| Both 2%, of 10 ms, with a long tail | 2 | 3 | 0.11 to 0.27 | **0.10 to 0.37** |

Where the room has moved, the cut leaves it to the gateway that stalls. A cut of 0.37 s makes 8 to 37 frames of two streams late, and one that goes the slow way 53 to 90.

**The cost.** Like machines change places a little more often: 9 times in 36 minutes, where it was 6. Most come in the first seconds of the stalls, when the twin has had none yet.
And a twin with rare stalls remembers them for a minute, so it meets a real failure later.

**As real processes,** with eight nodes and two streams:

| | Before | After |
|---|---|---|
| The leader is stopped for a third of the time | 18 to 21% late, at 0.5.0 | 2, 0 and 0 of 1,256 late, with one takeover each |
| Four hiccups, and then a freeze | The oldest frame is up to 0.55 s, at 0.5.0 | 0.23 to 0.35 s in 13 freezes, 8 of them with 1 to 4 late frames. Twice a hiccup moved the room first. |
| The same in a starved room | The slow way in 9 of 10, at 0.5.0 | In none of 12 |
| Only the leader's loop is stopped, for 0.9 s in every 2 | Never replaced, and 52% late | Replaced after 10 s, and then no frame late. In another run the beats stopped too, and it went at once. |
| The same for 0.15 s in every 0.3 | | Replaced after 5 s, and then no frame late |
| 30 blips of the twin's cable | | No late takeover |

## What failed, and wrong guesses

- **The deposed leader's stalls first counted as the new twin's own.** One hiccup then made the next failure late. They now only set a floor, and only if a stall was what deposed it.
- **Without the twin's jitter** the wait was a bare 30 ms, and a well but busy machine has gaps of 30 to 35.
- **The share of late frames alone** cannot tell whose fault they are: on one overloaded machine it was 50 to 90% in every room. And as a plain average it deposed a leader seconds after two long stalls were over. It now counts only while frames keep coming late.
- **A long wait first made its roll call at 0.255 s,** which left 120 ms for a split to follow it unseen. A call that has grown old is now made again.

## The explorer

`micmesh explore --stalls` adds spells of stalls of either gateway, or both, to the schedules of `--twins`. It played 700 from the seeds 410000 and 411000, and `--twins` played 300 from 412000, before a roll call was ever repeated. After that, 150 with stalls from 413000 broke no promise.
Other changes have shifted these seeds since. All four fail at 6c43d320.

| Seed | What the checker said | What happened |
|---|---|---|
| 411042 | `speech_missing` | With no wire, a talker came while no gateway led, and left 1.5 s after one did. Their 2.8 s are in no stream. 8fe20517 does the same. It is [ES1](bugs/ES1-a-talker-who-came-as-the-gateway-fell-silent.md). |
| 411195 | `saved_changed` | A leader woke in a split, and stored six frames that it never published. Each has one content. Seed 3358 in [false-takeovers.md](false-takeovers.md) is of that kind: [KU29](bugs/KU29-frames-skipped-and-a-frame-unpublished.md). |
| 412064 | `order_repeat` | A second split came between the roll call and the verdict, so the small side took over, and was then killed. The third term repeated over 1 s. The earlier roll call makes that window 45 ms, where it was 10. It is [ES2](bugs/ES2-a-leader-learned-late-of-an-unheard-takeover.md). |
| 412112 | `order_takeover` | On a radio that lost a third, the leader was taken for cut off. It is [ES3](bugs/ES3-a-takeover-in-a-spell-of-heavy-loss.md), which is open. |

## What stands in the way

- **The first stall of a leader whose twin has had none** moves the room if a frame comes due in it. Nothing tells it from a power cut.
- **The start is still a lottery,** so a slow gateway that wins it costs one takeover.
- **A host that takes its share in stalls of under 25 ms** is seen only by the rule of late frames. No such host has tried it, and no whole venue has.
- **The slower way and the majorities** are still decided in `failover/`, apart from the judge.
