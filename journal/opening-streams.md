*Current.*

# A venue's first seconds

**Most late frames of the start were each new stream's own: its live frames waited behind its first words. On 32 cores, 17 rooms' first 10 s went from 6.1% late to 3.4% in the median. The aim was 2%.**
What is left comes from 2 to 6 s after the start, when that machine is full.

## The problem
[VE4](bugs/VE4-a-venues-first-seconds-are-late.md). We marked each frame of a run by the age of its stream. Nearly every late one followed a stream's backfill directly, in a run of 4 to 14.
A venue opens over a hundred streams in its first half minute, so that looked like a slow start. It is also the likely cause of the lateness at 20 to 25 s, when talkers are still being found.

A stream begins about 35 frames behind. The lease lets 15 through at a time, and a late frame leaves only once a keeper holds it. So first words take seven round trips: one to fetch them, and two for each window.
A calm room did that in 0.2 s. A starved one took 0.4 to 1.5 s, since its economies applied to each round:

- It gathered records for 38 ms, and asked for acks only every 120 ms.
- It stepped only four times a slot.
- It named by their hash the signals that it had heard while the group was a candidate. Keepers do not listen to candidates, so they refused those, which were then sent again. It also sent whole the fetched frames that keepers did have.

**The limit** is a fetch of 11 KB in the spare air, about 50 ms, and six round trips of 12 ms: 0.12 s. A frame may be 0.25 s old, so none that is captured after the plan need be late.

## What each change gains
On virtual time, with `voices/`, a standby and 16 s: two lively rooms, a meeting and a babble, with about 28 streams in all. *Small* is held on that step of the ladder. *Stalls* take 15% of each station's time.
Each cell has the seconds from a stream's plan to the capture of its first frame that is on time, and then its late frames that are no backfill.

| | Calm | Small | Small, with stalls |
|---|--:|--:|--:|
| 8fe20517 | 0.04; 0.03 | 0.24; 1.3 | 0.38; 2.8 |
| **First words go to the keepers at once, and in the right form** | 0.00; 0 | 0.16; 0 | 0.17; 0.2 |
| And a trial patch that steps every 8 ms while a stream opens | | 0.03; 0 | 0.09; 0.1 |
| After [the measured looks](looks.md), in three of those rooms: with no such steps | | | 0.14; 0.15 |
| **With steps every 6 ms** | | | 0.08; 0.05 |

The first change's two halves were not measured apart. The steps cost about 20 more for each stream, for at most 1.5 s. First words are as long as before, and a stream's first frame leaves no later.

**The survey's news repeats word for word.** Each report from a node that had yet to read its card's delay drew a new signed message, which every node checked: 180 to 300 checks in one second on virtual time.
On real processes the spares' checks took 61 to 86 ms a second from 4 to 6 s, against 20 to 25 later. A repeat needs none. This was not timed by itself.

**A node loads its nets at boot.** `micmesh node` read them when it first became a head: 0.21 s of a busy Zen 5, as its first talker began or as it took over from a dead head.
The lab loads them before it forks, so no figure of the lab showed that, and none shows the gain. Each node now takes 13 MB more, and joins 0.2 s later.
Loading in slices between frames would spare the spares that memory. But the first run of a seed in a process would then take other steps than the second.

## The venue
`venue-1020-twins`, cut to 30 s, on 32 AMD cores, in turn. It is the share of the first 10 s that was late, less backfill. No gain was checked in this comparison.

| | Run 1 | 2, booted 30 s early | 3 | 4, profiled | 5 |
|---|--:|--:|--:|--:|--:|
| 3ed3467f | 6.3% | 5.9% | 8.6% | 6.1% | 6.1% |
| With the first change and the trial patch | 4.6% | 5.7% | 3.4% | 0.9% | 1.7% |
| Late frames a stream: before; after | 3.4; 1.8 | 3.9; 1.6 | 4.6; 1.6 | 3.3; 0.4 | 3.6; 0.8 |

That machine never showed the 30% of the testers' slower one.

### What the lab adds
Its nodes boot about 3 s before the sound, and listen from their boot. So they still learn their clocks, and the gateway asks them all about seconds that had no sound. In the profile they also began to spool at 2 to 4 s.
In a run of the whole venue at 8fe20517, 14 of 30 rooms had shed work before any sound. To count that, 96fabb16 ran on another such machine as it is, and with nodes that boot 25 s early and wait for their meeting:

| | Late in the first 10 s | Gain, dB | Late; degraded, by the checker | Misses of 1 dB | Ghosts |
|---|--:|--:|--:|--:|--:|
| As the lab starts | **81%**, 3.9%, 3.9% | **-14.2**, 10.1, 9.3 | 81; 96%, 1.4; 8.8%, 1.4; 10.8% | 4, 1, 2 | 16, 0, 2 |
| As a venue opens | 1.3%, 2.8%, 2.3% | **5.6**, 9.7, 9.5 | 8.7; 16%, 1.4; 9.7%, 1.0; 8.7% | 31, 2, 27 | 3, 2, 1 |

The host took a third of the time of the run that collapsed, and struck the one of 5.6 dB in its last 4 s. So the lab adds about 1.5 points. It was left as it is.

## What stands in the way
**The machine is about 90% busy from 2 to 4 s, and then 11 to 37% of the frames are late.** After 6 s at most 1% are. A profile before the last three changes gave, in ms a second for one room:

| From second | 0 | 2 | 4 | 6 | 10 to 14 |
|---|--:|--:|--:|--:|--:|
| Spares | 547 | 343 | 267 | 212 | 161 |
| Members | 157 | 324 | 118 | 121 | 201 |
| Coordinator | 171 | 182 | 105 | 92 | 88 |
| Both gateways | 130 | 258 | 238 | 206 | 206 |
| Heads | 67 | 253 | 203 | 196 | 270 |
| Keepers | 62 | 106 | 110 | 88 | 78 |

- No one function holds that. The largest are the survey of cards, about 0.2 core-seconds, and signatures, since each new plan is checked by 60 nodes.
- **Rooms begin on the full step,** and most then leap to the small one at 4 s. The machine is 60% busy until they have climbed, which takes 6 to 16 s. Beginning lower was not tried.
- A starved room finds a talker 0.4 s later than a calm one, since its sketches come in longer batches.
- A killed head, and a node that was killed and restarted in every room, made at most 1% late with a quiet host. They need no change here.

## Not built
- **All first words in one window.** A successor could then repeat 2.4 s, where 1 s is promised.
- **Announcing a frontier with its records.** It saves two round trips, but a gateway that died then could leave a stream without its first frames.
- **Fetching first words while a group is a candidate.** It would save up to 0.1 s, and spend air on every noise.
