*Current.*

# Roles follow the hardware, and shedding follows the load

## The problem
Nothing chose roles by a node's speed or link. With every node ten times as slow, on Wi-Fi beside a busy network, no head ever kept up: all frames were degraded.
One room of two also collapsed, with 91% late, 63% saved and 4,700 kbps. [docs/internals/groups.md](../docs/internals/groups.md#which-node-does-what) has the rules that replace this.

## The choices
| Question | Chosen | Not chosen, and not built |
|---|---|---|
| How to rank | One integer, with a margin. Equal nodes then behave as they did. | Classes of speed: noise at a boundary would move roles. |
| How an office changes hands | Its holder falls silent, and fitter nodes stand first. It is the path of a death, which the explorer already tests. | A hand-over message: a second protocol, to save about a second of a rare event. |
| Whether slow nodes try to filter | No. They gained -4.2 dB trying and -4.4 dB not trying, and the room offers a third less. | |
| Keepers with three wired nodes | Three | A fourth on Wi-Fi would bring every frame down onto the air. |

## Cheap boards
`scenarios/cheap-boards-on-wifi.toml`, 120 s, LibriSpeech, seeds from 205, on a busy AMD Zen 5 machine. All but the last row are on virtual time.
The first row is cc0e9a8e, the others on virtual time are of about 2f1a9b1f, and the last is of about f2ca8822.

| | Rooms | Gain, dB | Late | Degraded | Delay at 99%, ms | Peak kbps |
|---|--:|--:|--:|--:|--:|--:|
| Fast nodes on the lab's radio: mean (worst) | 12 | 13.5 | 0 (0.04%) | 0.8% (2.2) | 199 (226) | 3,709 (3,945) |
| The same rooms on boards | 12 | 13.8 | 0 | 0.4% (0.7) | 181 (187) | 3,511 (**3,907**) |
| All three wired nodes killed for 30 s | 2 | 4.4, 4.3 | 0 | 27%, 26% | 191 | 3,537, 3,678 |
| No wired node | 2 | -4.4, -4.0 | 0.2%, 1.6% | all | 191, 264 | 2,361, 2,443 |
| Seed 205 as real processes | 1 | 11.9 | 0 | 0.7% | **213** | 3,617 |

The paired gain is +0.3 ± 0.2 dB, and every frame was saved. The aims were 3,800 kbps, which one room missed, and 210 ms. The real run gained 2 dB less than its virtual twin. That was not traced.
Seven frames missed the 1 dB promise on boards, and ten on fast nodes. **With no fast node, eight talkers got 55 and 58 streams**, as before: only heads make voiceprints.
Slow nodes cost real time in both kinds of run. As real processes they now pay for their driver's work too.

**The peak of 3,907 kbps did not come again.** That room, seed 214, gave 3,723 at 2f1a9b1f, and at 6206a5eb 3,597, or 3,632 with recorded noises. Seeds 205 to 208 and 216 gave 3,435 to 3,539, and the other six were not run again.
Each time, 214 peaked about 7 s in. At 2f1a9b1f five talkers are found within 4 s there. A count of every message put that second's excess over the median of 3,014 kbps at 260 of signals, 190 of copies to keepers, 100 of beacons and 80 of backfill.
No one of them is the cause, and pacing the backfill would delay first words, so nothing was changed.

**The explorer** charges slow nodes a fixed time for each step and each refresh of the tracker, so that a seed still plays one way. `explore --boards --seed 453000 --schedules 1000` broke no promise, at about f2ca8822.
Two earlier failures changed the test and not the system. A room of five kept two microphones for three talkers, which is [O311](bugs/O311-more-talkers-than-nodes.md), so rooms now have five boards beside the wired nodes.
And the checker took nodes with no microphone to have recorded a moment.

## A machine that is nearly full
A room judged its want of processors by its median node, which is a spare, and a late spare harms nothing. So it shed heads with cores idle, and never took them back.

These are real processes on 5 cores of a shared machine, for 45 s: one lively room and some meetings, whose heads are all killed at 28 s. Five rooms stand for `venue-1800`.
**Each row is one run, and the machine's other work varied, so only large steps mean anything.** A third of such a run is its start.

| Change | Rooms | Gain, dB | Late | Degraded |
|---|--:|--:|--:|--:|
| Before | 4 | 1.7 | 1.3% | 24% |
| Only priorities: senders and heads before spares | 4 | 4.3 | 1.0% | 21% |
| Neither, but the nodes' native loop, and time for the lab to prepare its nodes | 4 | 4.3 | 3.5% | 20% |
| That, priorities, and shedding by the senders' lateness and the load | 4 | 7.3 | 0.5% | 11% |
| Before | 5 | -4.0 | 5.2% | 82% |
| All of the above, and a cheaper gateway (2cc1ea7b) | 5 | 4.1 | 1.2% | 37% |
| And senders come back before a starved room's economies end | 5 | 3.0 | 5.2% | 26% |
| And nothing comes back above 80% load | 5 | 0.0 | 3.1% | 36% |
| And spares must be very late for 6 s before filtering stops | 5 | 4.2 | 2.8% | 13% |
| And a room begins small if its first talker fills the machine (1408dee9) | 5 | 2.0 | 4.5% | 29% |

**The last five rows cannot be told apart, and only two meet the aim of 3 dB with under 3% late.** Each change answers a collapse in the logs of the run before it. Until the 6 s, two to four rooms stopped
filtering for ten seconds in mid-run. Afterwards none did, though in the last run heads still rested.
Several of these runs missed the 1 dB promise 100 to 150 times, nearly all by a stream's identity in one or two rooms. That was not traced.
Only root may raise a priority, so these priorities have since [gone](venues-without-root.md).

**What failed.** Priorities, with no limit on how late spares may be, gave -6.5 and -14 dB and 30% late or more: keepers and requests for the past starved, and coordinators were replaced.

**Wrong guesses.** That a machine with time to spare wakes nine nodes in ten within 3 ms: `auto` never left the pair as real processes. It now goes by the load, and a room of 20 left the pair after 12 s.
A room of 60 on 5 cores, at about 30% load, kept it. And that starting a node takes 5 ms: it also takes about 50 ms of processor time, which on few cores ran into the room's first words.

**What is left.** The first 15 s on a full machine are mostly degraded. Clocks settle slowly on a starved room's few beacons, and up to a dozen late nodes stand for coordinator at once.
