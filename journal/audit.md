# The audit

The project's checker and its simulator were written beside the system, and could share its blind spots. So `audit/`
has rooms, clients, fault schedules and a checker of its own, written from the documents before reading any source.
[PROMISES.md](../audit/PROMISES.md) lists what it checks. All speech is LibriSpeech.

## Four runs as real processes

Five rooms of 20 to 26 nodes, 120 s, with new rooms and faults each time. The 32-core machine had a load of 20 to 50
from other work, so 20 to 60% of frames were degraded. That suits the promises, and makes these runs' gain meaningless.

| Seed | Commit | Faults | Connections | Frames | Held to 1 dB | Missed it | Other breaches |
|---|---|---|---|---|---|---|---|
| 501 | before a4f156b | 86 | 170 | 31,629 | 6,974 | 162 | A, B x9 |
| 503 | about ff4780e | 68 | 149 | 31,513 | 4,176 | 117 | B x4, F x66, G x23 |
| 504 | c493510 | 84 | 159 | 28,640 | 8,354 | 15 | B x7, G and H x44 |
| 505 | 21a080e | 81 | 153 | 28,076 | 7,781 | 7 | B x2, H x3, I, J |

In none of them was a saved frame lost or changed, a frame skipped, repeated or `lost`, a node in two groups, or an
unmarked frame emitted after 250 ms.

| | What it found | What became of it |
|---|---|---|
| A | A client that resumed with `from` alone saw `groups` go back an epoch. | Fixed, but see I. |
| B | A frame announced just as its gateway is killed or paused arrives seconds late, not degraded. | **Narrowed** from 12 ms (75 for a fragile frame) to a fraction of one, unless the machine dies too ([gateway-failover.md](gateway-failover.md)). `docs/api.md` says what is left. |
| C | A freshly restarted coordinator founded a second stream for every talker, and the old ones went mute. | Fixed, e1642ea. |
| D | With nodes scattered at random, a talker got two streams and another none (503). A reference moved to a neighbour's loudest node (501, 502). | **Not shown to be fixed.** Not seen in 504 or 505. |
| E | A plain frame has no margin, and filters ring where it is cut: seq 0 of 10 streams in 27 missed 1 dB with no fault at all. | A stream's ends are now degraded, e58c6e2. Those in mid-stream were mended later ([seams.md](seams.md)). |
| F | While a new gateway's archive was away, resuming clients got nothing for 8 s, then unmarked late frames. | Fixed, e58c6e2. |
| G | A restarted node's degraded frames matched its microphone by only 4 to 8 dB. | Fixed, dcedd45 and cb033b9. |
| H | Half of a degraded frame carried the coding noise of a loud onset outside it. | Fixed after the last run, 07016ca. |
| I | With `from` alone, the first of two plans with no frame between them is never sent. | Fixed while any stream is open, a5cf9d1. |
| J | An export trimmed 10 ms of silence to follow drift, though it claimed to be bit for bit. | Provenance now says what was `trimmed`. |

**Gain on foreign rooms.** Seed 502, 8 rooms and 27 talkers, 70 s on virtual time with no faults, at a4f156b: a mean of
**11.2 dB**, a median of 10.9, and a worst of -0.3 (finding D). Speech was at -48 to -27 dBFS. The rooms are small, with
3 or 4 talkers, so there is less interference to remove than in the project's own.

**The audit's own mistakes.** Its first six `degraded_is_a_mic` were false. A band filter rang into a frame from its
neighbour, and a hiss has a correlation peak narrower than a sample. The placing was mended and the limit left alone;
G and H were then confirmed by searching all shifts or by the fix. One stream that it called a ghost was a real talker.

## From inside

`tests/audit/` shows that a filtered frame names exactly the nodes that its head heard and used (it fails if either the
head or the separator drops a name), that `mesh` and `dsp` import nothing that reaches the host or the lab, and that
moving the host's clock changes no digest. Two limits remain. Keepers store the gateway's Unix stamps, so the host's time
passes through nodes, unused. And a lab node's process also holds its simulated microphone, so what keeps the truth from
it is the import rule, not the operating system.

## Tests that had been changed

| Test | Was it as strict? | Now |
|---|---|---|
| `test_frames_flow_while_the_archive_is_away...` | Nearly. Re-sending every `saved` was never promised, but the new form had lost order and contiguity. | Both restored; passes. |
| `test_timekeeper.py`, 8 nodes cut to 4 | No. With 8, the reboot of every node missed its 2.5 ms by 0.03. | 8 again. It passes since 72c63c9; 12 seeds give 0.07 to 2.21 ms. |
| The gateway's clock set back 100 s, dropped | No. It failed: the gateway stayed 100 s wrong. | Restored, and the timekeeper starts over. |
| `test_a_room_is_in_step_from_its_first_sound` | No. Its old 30 us and 1.2 ppm fail, at 47 and 1.34 with 4 nodes. | Left. It has no fault in it, and the loss is the price of thinner beacons ([time.md](time.md)). |
| `test_gathering.py`, three tests | No. The old ones fail, as minor nodes are no longer waited for. | The slowed radio must again deliver every block: the major nine at once, the rest by the next window. |
| `test_thrift.py` (2,600 to 2,400 kbps, 10 to 12 repairs), `test_codec.py` (100 to 200 bytes) | No. Two of the three old cases fail. | Left. They pin thresholds that were moved on purpose, and guard no promise. |

## Four more runs, after the last fixes

Made by a second reviewer, who wrote neither the system nor the audit. Each had a fresh seed and was run once; there are
four because fixes kept coming. The load was 6 to 20 on 32 cores. **Every one of them exited 1.**

| Seed | Commit | Faults | Connections | Frames | Held to 1 dB | Missed it | Other breaches |
|---|---|---|---|---|---|---|---|
| 419209 | 55586e5 | 83 | 154 | 31,890 | 10,178 | 24 | B x13, K x28 |
| 479135 | 0d6c4c4 | 83 | 177 | 28,165 | 9,563 | 11 | L x1, M x4 |
| 812504 | fa401f1 | 71 | 163 | 29,786 | 9,085 | 8 | B x5, K x163 |
| **326542** | **803ec09** | 83 | 169 | 26,567 | 8,658 | **7** | **B x9** |

| | What it found | State |
|---|---|---|
| K | A client that resumes at a new gateway, while an archive server is dead or frozen, waits for the archive's 1.5 s timeouts. Frames that are not degraded then reach it up to 2.6 s late. It is what is left of F. | Fixed, a5cf9d1: a new gateway starts with the archive's tail in memory. |
| E | 32 of the 50 misses of 1 dB are at a seam: a change of reference, a mute, or a stream's last frame. Over 80% of the error is in the 4 ms at either end. The worst is 15.1 dB. | All 7 of the last run are of this kind. Since mended: [seams.md](seams.md). |
| L | 15 misses, and one degraded frame that matched its microphone by 7.5 dB, came while a node's clock slewed by 130 to 1,050 ppm, mostly just after its reboot. The audit allows a stream one rate. With a rate of its own, each is within 1 dB, and that frame matches by 17.5. | Counted. Since mended: [seams.md](seams.md). |
| | The other 3 misses are two filtered frames (8.4 and 2.9 dB) and a muted one (4.2 dB). | **Open.** |
| M | A frame "150 ms out of place". The audit's search had stopped at the edge of its window; at its stamped time the frame correlates with its microphone by 0.995. | The audit's mistake: interpolation overshot at the window's edge. Mended, and the search reaches as far as before. |

One of the five B of seed 812504 is named `late_on_arrival` in its verdict: it was emitted just over 0.1 s before the kill.
With 14 to 21% of frames degraded and late ones counted as silence, the mean gain was -0.7, -3.1, -2.6 and -0.5 dB.

In none of the runs was a saved frame lost or changed, a frame skipped, repeated or `lost`, an epoch lowered, a node in
two groups, a resuming client left short (finding I did not recur), or an unmarked frame emitted after 250 ms. Every
room had as many streams as talkers, and no ghost.

## Changed tests, checked by the second reviewer

| Change | As strict? Does its reason hold? | Now |
|---|---|---|
| `test_gathering.py`: the lost block was node 14's, and became node 8's | **No.** A lost block of nodes 12 to 15 of 15 is never asked for, though the new test's name says that a minor node's is fetched. That costs gain, and breaks no promise. | Node 14 is back. It failed, until heads came to ask for such a block with the next slot. The slowed radio's blocks are checked in all 20 slots, not just the last. |
| `test_real_servers.py`: the killed leader returns after 10 s | **No**: nothing showed any more that a wiped server is ever of use. The reason holds: with the leader left dead, nothing was written in 60 s, and an empty server ought not to vote. | Two tests added, which pass. A wiped server that has caught up carries on with the leader gone for good; and an empty server and one that is behind elect nobody. |
| `test_explore.py`: hand-aimed schedules ran first | **No.** They could pass the test even if drawn schedules found nothing. | Drawn schedules only. All six sabotages are caught by seed 11. |
| The same: a new sabotage of the fence; duels added to seeds | Yes. The old sabotage is still caught, at seed 32. Duels are drawn last, so no seed lost a blow. | Left. |
| The explorer's head sends real audio when it is the only node | Yes. Such frames can now be marked degraded, and the old stand-in's false audio then fails 5 seeds of 24, rightly. | Left. |
| The explorer patches out `without_rumble` | Yes: its sound is all rumble, and the comparison is unchanged. So the explorer does not cover that filter; the audit does. | Left. |
| The checker takes out rumble before a cut, and looks between samples for a hiss | Yes, in band. Of 1,144 spoiled frames (another node, another moment, cleaned, scaled, inverted, noise, hum, 1.1 and 1.3 dB worse), the old checker caught only 3 that the new one passes: degraded frames with a constant added. Neither blamed an honest frame. | Left. `never_worse` does not use the rumble filter. |
| The timekeeper starts over when its clock is set back | Sound. Nine steps from 0.01 to 100,000 s all end within 0.23 ms; without the fix, 100 s stays 100 s. Rooms of eight are as first written. | Left. |
| An export records what it `trimmed` | Sound, but it had no test. | Test added. |
| `test_resuming.py` | Yes, for what is promised: every `saved` arrives, and those sent again are in order with no gap. | Left. |

## The last run

Made once, with a fresh seed, by a third reviewer. The load was 5 to 8 on 32 cores. **It exited 1.**

| Seed | Commit | Faults | Connections | Frames | Held to 1 dB | Missed it | Other breaches |
|---|---|---|---|---|---|---|---|
| **698247** | **0d76087** | 73 | 149 | 31,748 | 10,221 | **7** | **B x10** |

The 7 misses, in three rooms, were not diagnosed; the first in each room is a one-node frame, 2.3, 2.4 and 1.4 dB below
its best microphone. One of the B frames arrived 4.2 s late. With 12% of frames degraded and late ones counted as silence,
the mean gain was 1.1 dB. No other promise was broken, nothing crashed, and every room had as many streams as talkers.

That reviewer also read these changes, without running their tests:

| Change | Finding |
|---|---|
| 6474054, a refusal by an archive that has not moved on settles nothing | No new way to stall for ever or lose a batch was found. **One risk is open, and was not reproduced:** if the log has been wiped and a rival gateway keeps refilling it, the old gateway may never see one position twice, and so not learn that it is deposed. Should the log reach its old position, its offer is taken, and batches could be doubled. The rule had no test of its own. Since reproduced and fixed, 8ec8be0. |
| The tests of 55586e5 | Stricter. Node 14's lost block remained a strict expected failure, until 697f5d2. |
| `conftest.py` in 69e4916 | As strict. It stops hiding a failure to flush, and sets only the number of workers besides. |
| `test_spatial_kernel.py`, `LANES` for 16 | Not a fault test; the tolerance is unchanged. It covers only the width that was built. |
