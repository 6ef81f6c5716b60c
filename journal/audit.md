*Current, as a record of version 0.2. The next audit is [audit-0.3.md](audit-0.3.md).*

# The audit

The project's checker and its simulator were written beside the system, and could share its blind spots. So `audit/`
has rooms, clients, fault schedules and a checker of its own, written from the documents before reading any source.
[PROMISES.md](../audit/PROMISES.md) lists what it checks, and what it does not. All speech is LibriSpeech.

## Where it stands

The last three runs were made by a fourth reviewer, once each and with fresh seeds; there are three because fixes kept
coming. **The last, at 9c9bc09, broke nothing. The two before it exited 1, for the 1 dB promise alone**, and the guard's
misses among those (N) were not mended, so the clean run is partly luck. In 253 faults and 93,720 frames no other promise
was broken, nothing crashed, and no frame came late and unmarked.

| Seed | Missed, of those held to 1 dB | Frame | Whose fault |
|---|---|---|---|
| 419280 | 3 of 10,611 | Two plain frames at 1.6 and 2.3 s, by 2.1 and 1.2 dB | The system's: O, since fixed |
| | | A muted frame, by 7.1 dB, as its talker spoke over one who had not yet been found | The system's: N |
| 636716 | 2 of 10,207 | A filtered frame 7.5 dB better than its reference, but 1.5 below a borrowed node | The system's: N |
| | | A filtered frame, by 6.0 dB | The audit's: Q. Still counted |
| **530602** | **0 of 8,039** | | |

The second run also had a ghost stream for 6 s, beside the 20 of its 20 talkers. `micmesh explore` broke no promise in
400 fresh schedules at ae4dfb5 (from seed 1589020), 300 at 5e96bc7 (from 2700000), or 200 at 9c9bc09 (from 3800000).

Open: the guard's misses (N), a second stream for one talker (D), what is left of B, and the audit's own Q. The audit's
rooms are small and nobody walks in them. The venue's runs ([scale.md](scale.md)) found two things that it did not: a
doubled stream that cost 308 misses in one room, and a live frame that changed when a whole room lost power.

## Every run as real processes

Five rooms of 20 to 26 nodes, 120 s, with new rooms and faults each time. Each was run once. The reviewers wrote none of
the system, and the letters are the findings below. The machine has 32 cores.

| Seed | Commit | Run by | Load | Faults | Frames | Held to 1 dB | Missed it | Other breaches |
|---|---|---|---|---|---|---|---|---|
| 501 | before a4f156b | first reviewer | 20 to 50 | 86 | 31,629 | 6,974 | 162 | A, B x9 |
| 503 | about ff4780e | first | 20 to 50 | 68 | 31,513 | 4,176 | 117 | B x4, F x66, G x23 |
| 504 | c493510 | first | 20 to 50 | 84 | 28,640 | 8,354 | 15 | B x7, G and H x44 |
| 505 | 21a080e | first | 20 to 50 | 81 | 28,076 | 7,781 | 7 | B x2, H x3, I, J |
| 419209 | 55586e5 | second | 6 to 20 | 83 | 31,890 | 10,178 | 24 | B x13, K x28 |
| 479135 | 0d6c4c4 | second | 6 to 20 | 83 | 28,165 | 9,563 | 11 | L x1, M x4 |
| 812504 | fa401f1 | second | 6 to 20 | 71 | 29,786 | 9,085 | 8 | B x5, K x163 |
| 326542 | 803ec09 | second | 6 to 20 | 83 | 26,567 | 8,658 | 7 | B x9 |
| 698247 | 0d76087 | third | 5 to 8 | 73 | 31,748 | 10,221 | 7 | B x10 |
| 929715 | d7fa29b | an author | | | | | 1 | none |
| 7107 | 0d4497e | an author | | 85 | | 10,203 | 0 | none |
| 419280 | ae4dfb5 | fourth | 9 to 17 | 78 | 28,326 | 10,611 | 3 | none |
| 636716 | 5e96bc7 | fourth | 9 to 15 | 88 | 35,402 | 10,207 | 2 | none |
| **530602** | **9c9bc09** | fourth | 6 to 10 | 87 | 29,992 | 8,039 | **0** | **none** |

In none of these was a saved frame lost or changed, a frame skipped, repeated or `lost`, a node in two groups, or an unmarked
frame emitted after 250 ms. Gain under these faults says little, since late frames count as silence: it was -3.1 to
1.1 dB from the second reviewer on, with 12 to 21% of frames degraded.

**Gain on foreign rooms.** Seed 502, 8 rooms and 27 talkers, 70 s on virtual time with no faults, at a4f156b: a mean of
**11.2 dB**, a median of 10.9, and a worst of -0.3 (finding D). Speech was at -48 to -27 dBFS. The rooms are small, with
3 or 4 talkers, so there is less interference to remove than in the project's own.

## Findings

| | What was found | State |
|---|---|---|
| A | A client that resumed with `from` alone saw `groups` go back an epoch. | Fixed, but for I. |
| B | A frame announced just as its gateway is killed or paused arrives seconds late, not degraded. | **Narrowed**, 36b6f64, from 12 ms to a fraction of one, unless the machine dies too ([gateway-failover.md](replaced/gateway-failover.md)). In no run since. `docs/reference/live-api.md` says what is left. |
| C | A freshly restarted coordinator founded a second stream for every talker, and the old ones went mute. | Fixed, e1642ea. |
| D | With nodes scattered at random, a talker got two streams and another none (503). A reference moved to a neighbour's loudest node (501, 502). | **Not shown to be fixed.** No audit has doubled a talker since. A venue's run at ae4dfb5 did, for a cause that 9c9bc09 mends. |
| E | A plain frame has no margin, and filters ring where it is cut: at a change of reference, a mute, or a stream's ends. That was 32 of the second reviewer's 50 misses, the worst 15.1 dB. | Ends fixed, e58c6e2; mid-stream, c19b07f and de7f619. [seams.md](seams.md) says what can still slip through. |
| F | While a new gateway's archive was away, resuming clients got nothing for 8 s, then unmarked late frames. | Fixed, e58c6e2, but for K. |
| G | A restarted node's degraded frames matched its microphone by only 4 to 8 dB. | Fixed, dcedd45 and cb033b9. |
| H | Half of a degraded frame carried the coding noise of a loud onset outside it. | Fixed, 07016ca and c43629b. |
| I | With `from` alone, the first of two plans with no frame between them is never sent. | Fixed while any stream is open, a5cf9d1. |
| J | An export trimmed 10 ms of silence to follow drift, though it claimed to be bit for bit. | Provenance now says what was `trimmed`. |
| K | A client that resumed at a new gateway, while an archive server was dead or frozen, waited for its timeouts, and got unmarked frames up to 2.6 s late. | Fixed, a5cf9d1: a new gateway starts with the archive's tail in memory. |
| L | 15 misses, and one degraded frame that matched by 7.5 dB, came while a node's clock slewed by 130 to 1,050 ppm, mostly after its reboot. The audit allows a stream one rate. | Fixed, 217a692, but for O. |
| M | A frame "150 ms out of place". | The audit's mistake: interpolation overshot at the edge of its search. Fixed, a252a4b. |
| N | The guard misjudges a frame: two filtered ones (8.4 and 2.9 dB) and a muted one (4.2) for the second reviewer, and a muted and a filtered one (7.1 and 1.5) for the fourth. | **Open.** The guard is statistical ([guard.md](replaced/guard.md)). |
| O | Plain frames in a room's first 2.4 s, while room time still ran 60 ppm from its lasting rate, missed by 2.1 and 1.2 dB. With a rate of their own they miss by 0.0 and 0.2. A head holds back an unsteady clock's frame only if it is far above the noise, which a stream so young seems not to know. | Fixed, 5e96bc7; in neither run since. |
| P | A new gateway never led unless it read all of the archive's tail within one timeout. Found by reading, and reproduced with a 10 Mbit/s link, and with one damaged batch. | Fixed, 72e16fb. |
| Q | A frame that cannot be found by its own audio is placed between its neighbours, even if one has another reference. One so lay 2.5 samples out. Placed by the frame before, it is 10.5 dB *above* its best microphone. | **Open**, and the audit's mistake. |

The third reviewer's 7 misses were not diagnosed. The first run's six `degraded_is_a_mic` were the audit's own mistake: a
band filter rang into a frame from its neighbour, and a hiss has a correlation peak narrower than a sample. The placing
was mended and the limit left alone. One stream that it called a ghost was a real talker.

## Could a client see two versions of a frame?

The fourth reviewer read the slate, the taking back of frames at seams, resuming from memory, and the archive's adapter
after a wiped log, and found no way within [the fault model](../docs/internals/saving.md#the-fault-model).
The slate is written before each publication, is read only once its writer is dead, and covers no later term; and
whatever a later gateway publishes, two keepers hold under that later term. A frame that is taken back
has not been published, and its replacement has a higher ticket.

Beyond that model there is one, and a venue's run met it. Keepers echo before they sync. If the gateway and all of them
lose power together, the version that was taken back may be on their disks when the published one is not. No frame that
was called saved can change so.

The explorer's heads never sent a fragile frame, so it had not played seams at all. A variant did, at 0a53f0b: 70% of
sounding frames ended fragile, gateways were killed or rivalled within 40 ms of a take-back, and three in ten of them
started with a slate drawn from all the earlier ones. In **1,051 schedules** (from seeds 510000 and 520000), with 2,501
takeovers, 2,443 take-backs and 745 choices dropped on a slate's word, no promise was broken. The variant was not kept;
`test_seams.py` now plays six drawn schedules with fragile frames.

## From inside

`tests/audit/` shows that a filtered frame names exactly the nodes that its head heard and used (it fails if either the
head or the separator drops a name), that `mesh` and `dsp` import nothing that reaches the host or the lab, and that
moving the host's clock changes no digest. Two limits remain. Keepers store the gateway's Unix stamps, so the host's time
passes through nodes, unused. And a lab node's process also holds its simulated microphone, so what keeps the truth from
it is the import rule, not the operating system.

## Changed tests

A test that is changed is read by someone who did not change it. Is it as strict, and does the reason hold?

### Since 5a40251, by the fourth reviewer

Every change to an existing test, to `audit/`, to `check/` and to the explorer was read, up to 9c9bc09.

| Change | As strict? | Now |
|---|---|---|
| `test_identity.py`: an early newcomer came at 6 s, not 19, among talkers heard 3 times, not 10 (0959dec) | **No.** With the old figures the newcomer took a silent talker's stream. | The system was mended and the figures restored, 2d823a3. |
| The explorer keeps a slate through a `kill` with the disk kept (36b6f64) | **Not quite.** Every gauntlet kills so, and thus no longer tried a successor without one. | Those schedules are also played with no slate, c7b48f4. The takeover stories were run once without it, and only the slate's own fails. |
| `check/timing.py` drops an anchor whose waveform fits twice as well on its neighbour's clock (d218b38) | Yes. A frame that has really moved fits best where it is. Of 60 planted shifts of 4 to 160 samples, 48 were jumps, and every verdict was the same with and without it. | Left. |
| `audit/placing.py` ignores peaks at its window's edge (a252a4b) | Yes. The window grew by as much, and a test finds a frame at the old edge. | Left. |
| `first_leader` asks again every 2 s (1722e19) | Yes. It is used only before a story's first fault, within the same 30 s, and only picks a victim. | Left. |
| `test_resuming.py`: 300 frames before a deletion, not 100 | Yes. Of 100, a new gateway now has all in memory, and rightly serves them. | Left. |
| `test_gathering.py`, no expected failure; `test_survey.py`, a silent walker keeps the same stream | Stricter. | Left. |
| `test_spatial_kernel.py` lost `smooth`; `test_member.py` starts with a steady clock; `test_machines.py` deals rooms otherwise | Yes. The first moved into loops that `test_cues_kernel.py` compares, the second has a new test for an unsteady clock, and the third pins a rule that was changed on purpose. | Left. |
| `test_survey.py`: the newcomer who is found at the first hearing is a room's second talker, not its first (9c9bc09) | **No**, on purpose: that haste doubled a talker, and is now withheld in a room's first 2 s. It guards no promise, and each talker must still be found within two seconds. | Left. |
| The rest | Additions, moves and renamings. | Left. |

Having listed the promises afresh, that reviewer added checks of `saved` in order, `end` after the last frame, `nodes`
within the stream's own group, a young stream whole for a fresh client, and three more rules for labels (f8a7210).

### By the third, without running them

| Change | Finding |
|---|---|
| 6474054, a refusal by an archive that has not moved on settles nothing | No new way to stall for ever or lose a batch was found. But if the log was wiped and a rival kept refilling it, the old gateway might not learn that it was deposed, and could double batches. Since reproduced and fixed, 8ec8be0. |
| The tests of 55586e5 | Stricter. Node 14's lost block was still a strict expected failure; it passes since 697f5d2. |
| `conftest.py` in 69e4916 | As strict. It stops hiding a failure to flush, and sets only the number of workers besides. |
| `test_spatial_kernel.py`, `LANES` for 16 | Not a fault test; the tolerance is unchanged. It covers only the width that was built. |

### By the second

| Change | As strict? Does its reason hold? | Now |
|---|---|---|
| `test_gathering.py`: the lost block was node 14's, and became node 8's | **No.** A lost block of nodes 12 to 15 of 15 is never asked for, though the new test's name says that a minor node's is fetched. That costs gain, and breaks no promise. | Node 14 is back. It failed until 697f5d2, when heads came to ask for such a block with the next slot. The slowed radio's blocks are checked in all 20 slots, not just the last. |
| `test_real_servers.py`: the killed leader returns after 10 s | **No**: nothing showed any more that a wiped server is ever of use. The reason holds: with the leader left dead, nothing was written in 60 s, and an empty server ought not to vote. | Two tests added, which pass. A wiped server that has caught up carries on with the leader gone for good; and an empty server and one that is behind elect nobody. |
| `test_explore.py`: hand-aimed schedules ran first | **No.** They could pass the test even if drawn schedules found nothing. | Drawn schedules only. All six sabotages are caught by seed 11. |
| The same: a new sabotage of the fence; duels added to seeds | Yes. The old sabotage is still caught, at seed 32. Duels are drawn last, so no seed lost a blow. | Left. |
| The explorer's head sends real audio when it is the only node | Yes. Such frames can now be marked degraded, and the old stand-in's false audio then fails 5 seeds of 24, rightly. | Left. |
| The explorer patches out `without_rumble` | Yes: its sound is all rumble, and the comparison is unchanged. So the explorer does not cover that filter; the audit does. | Left. |
| The checker takes out rumble before a cut, and looks between samples for a hiss | Yes, in band. Of 1,144 spoiled frames (another node, another moment, cleaned, scaled, inverted, noise, hum, 1.1 and 1.3 dB worse), the old checker caught only 3 that the new one passes: degraded frames with a constant added. Neither blamed an honest frame. | Left. `never_worse` does not use the rumble filter. |
| The timekeeper starts over when its clock is set back | Sound. Nine steps from 0.01 to 100,000 s all end within 0.23 ms; without the fix, 100 s stays 100 s. Rooms of eight are as first written. | Left. |
| An export records what it `trimmed` | Sound, but it had no test. | Test added. |
| `test_resuming.py` | Yes, for what is promised: every `saved` arrives, and those sent again are in order with no gap. | Left. |

### By the first

| Test | Was it as strict? | Now |
|---|---|---|
| `test_frames_flow_while_the_archive_is_away...` | Nearly. Re-sending every `saved` was never promised, but the new form had lost order and contiguity. | Both restored; passes. |
| `test_timekeeper.py`, 8 nodes cut to 4 | No. With 8, the reboot of every node missed its 2.5 ms by 0.03. | 8 again. It passes since 72c63c9; 12 seeds give 0.07 to 2.21 ms. |
| The gateway's clock set back 100 s, dropped | No. It failed: the gateway stayed 100 s wrong. | Restored, and the timekeeper starts over. |
| `test_a_room_is_in_step_from_its_first_sound` | No. Its old 30 us and 1.2 ppm fail, at 47 and 1.34 with 4 nodes. | Left. It has no fault in it, and the loss is the price of thinner beacons ([time.md](time.md)). |
| `test_gathering.py`, three tests | No. The old ones fail, as minor nodes are no longer waited for. | The slowed radio must again deliver every block: the major nine at once, the rest by the next window. |
| `test_thrift.py` (2,600 to 2,400 kbps, 10 to 12 repairs), `test_codec.py` (100 to 200 bytes) | No. Two of the three old cases fail. | Left. They pin thresholds that were moved on purpose, and guard no promise. |
