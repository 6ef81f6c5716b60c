*Current.*

# Where the mesh loses gain: the radio, the senders and crowds

## The problem
As real processes, `seminar` gained 1.1 dB, where a replay of its filter gains 13. `sixteen` gained 8.4 dB and thirty talkers 0.8.
We also suspected the choice of senders, the codec and the clocks.

`benchmarks/air.py` runs whole rooms on virtual time, with filters that take about as long as on a real core. It *prices* each kind of
spoiled frame: the gain that the room would have if those frames were as clean as its filtered ones. A price varies far less than a room's gain.
`benchmarks/senders.py` replays one filter with no radio. All figures are with the training voices, unless they are under "As real processes".

## What is not lost
Replays of 14 rooms of 90 s (ten of the real day, and seminar, meeting, lively and restless lively), with the filter of 424c0d6.

| Against 24 senders of 320 bytes, chosen by each talker's scores | Gain, dB | Misses, against 44 |
|---|--:|--:|
| Chosen for what they add to every talker's combined SNR | -0.04 ± 0.09 | 37 |
| The same, weighted by who talks most | -0.14 ± 0.10 | 38 |
| Chosen by their true SNRs | -0.30 ± 0.12 | 39 |
| Chosen at random, but for the references | -0.43 ± 0.19 | 36 |
| 16 senders | -0.58 ± 0.15 | 38 |
| 32 senders | +0.22 ± 0.06 | 43 |
| 32 senders of 220 bytes | +0.04 ± 0.09 | 54 |
| 200 bytes; 1,000 bytes | -0.17 ± 0.06; +0.03 ± 0.03 | 57; 39 |
| 20 microphones in the high band, not 12 | +0.05 ± 0.06 | 43 |
| Each talker's truly best node as reference (8 other real rooms) | -0.20 ± 0.19 | 33, against 31 |
| The clock errors of a whole mesh, 40 us a node in a minute (one room of `sixteen`) | +0.3 | 2, against 3 |

So **the choice of senders stays as it is**: any sensible rule is within 0.2 dB of any other. The tracker's reference hears its talker 0.9 dB
worse than the best node does, but it is nearer, and the filter does more with that.

**The room stays at 24 senders.** With 32 while it has at most six streams, two seminars of the whole mesh sent 410 kbps more, were 9 ms
slower at the median, and gained 1.9 and 0.8 dB less. That loss may be chance, but 0.2 dB would not pay for the rest.

## What is lost
| Price at 424c0d6, dB | Late | Degraded | One microphone |
|---|--:|--:|--:|
| `seminar`, 3 rooms | **3.9** | 0.8 | 1.7 |
| `lively`, 1 room | 0 | 0.1 | 0.6 |
| 8 rooms of the real day | 0 | 0.2 | 3.6 |
| `sixteen`, 1 room | 0.1 | 0.3 | **5.4** |

On the usual radio, nearly all the loss is the guard's passthrough. In `lively`, 0.3 dB of that is a head that was deaf for a whole slot, and 0.2 dB
was the frame after, which lacked the last window's tail. A window spans its whole frame, so that frame is now filtered from its own window
alone (270606c). This replaced the tail that a new reference borrowed from the old one's mask.

## The seminar
Its best microphone has an SNR of over 20 dB, so one late frame in 200 undoes the filter. There were two causes.

**The gateway's own deafness.** A frame is late if the gateway hears nothing from the moment that a fallback is first sent until the
deadline. A frame is recorded at 64 ms, but its second block is not whole until 96. So while one or two people speak, the gateway now asks their references
for each frame as soon as it is recorded, for 50 kbps each. A frame with a fragile end also finds its sequel sooner, which takes 20 ms off the
median delay wherever such frames are common. And after a long spell the gateway took the senders for dead, and asked spare nodes, which are slow.

| `benchmarks/lateness.py bursts`, one run of 200 s | 424c0d6 | Early fallbacks | And senders are not given up |
|---|--:|--:|--:|
| Late, % | 6.4 | 5.2 | 4.4 |

In whole seminars, late frames fell from 0.50% to 0.17%, and the gain rose from 6.5 to 10.2 dB (seeds 8000 to 8002).
Those runs also had the shared heads of the first wrong guess below.

**Four rooms fill 8 cores.** A fallback that was due at 238 ms then left at 241 to 272. The gateway now falls back sooner by as much as it has
lately been woken late. On seed 8003, for 70 s, late frames went from 1.16% to 0.18% and the gain from 1.8 to 7.7 dB, in one run each on two machines.
The second run also had sleeping rivals and a head for each group, so the fallback's own share is not known.

## Crowds
Each head modelled every talker in every frame, so sixteen heads took 35 ms a slot. Their frames then met the next slot's signals, which the coordinator
took for congestion, and shed senders for nothing. Shared heads were no cure, since every reference that was not a head sent finely all the time.

- **A rival who has been quiet for a second sleeps.** Their covariances and the network's memory of them are kept. In each frame, the two or
  more whose direct paths fit best are woken. A head's own talkers never sleep, so no turn's start is muted.
- In a crowd, a reference sends finely only while its talker may be speaking. A passthrough of a coarse signal goes out at once, degraded.
- A room has at most 12 heads, and the coordinator allows 1 ms of queue for each stream beyond eight.

| Replays of 7 rooms, with a third of the streams made | Gain, dB | Processor time |
|---|--:|--:|
| Two sleepers woken for each frame | 0.00 ± 0.01 | -19% |
| None woken | -1.7 ± 0.8 | -32% |

| `sixteen`, seeds 8020 to 8023 | Gain, dB | Degraded |
|---|--:|--:|
| 424c0d6 (8020 alone) | 4.4 | 2.7% |
| Ten heads and fine signals on request, but no sleep (8020 and 8021) | 6.1 | 12% |
| With sleep and the allowance for frames | 8.7 | 1.2% |

With the readers of `speech/` at 05c6783, `sixteen` gains **8.9 dB** (8 rooms, seeds 8070 to 8077), which misses the aim of 10, with 19 misses in 20,019 frames.
Thirty talkers gain **6.1 dB** (4 rooms at 6133ebc, with 32 misses; 3.8 dB in 3 others at 2a36411), against an aim of 8. Only about five of the thirty speak long enough
to be scored. Both pass 3,800 kbps at their peaks: 3,900 and 4,170 on average, and 4,465 at most.

## What it cost ordinary rooms
In 24 rooms of the real day, mostly boards and workshops, 2a36411 gained **0.37 ± 0.19 dB less** than 8882c7c. The first 8 rooms raised the doubt, and
the 16 that were run to settle it lost 0.18 ± 0.14. Misses did not change (-0.2 ± 0.9 a room), the median delay fell by 4 ms, and degraded frames rose from 0.8% to 1.1%.
The likely cause was a coarse reference at the start of a turn. So where at most two references have another node as head, they again send finely all the time.
In 8 of those rooms that gained 0.6 ± 0.3 dB on 2a36411, and 0.3 ± 0.3 on 8882c7c, with the same 36 misses as the latter. The figures below are from before that change.

## As real processes
At 05c6783, on quiet virtual machines of 8 cores, with the readers of `speech/` and each scenario's own seed. The third run also asked for the clear signal.

| | Gain, dB (aim) | Delay at 99%, ms | Late, % | Peak, kbps | Cores a room | Misses |
|---|---|---|---|---|---|---|
| meeting | **12.5, 13.3, 13.4** (14) | 201, 200, 206 | 0, 0, 0 | 2,842, 2,807, 2,971 | 3.4, 3.5, 3.3 | 3, 4, 0 |
| lively | **13.2, 13.8, 12.0** (14) | 219, 220, 219 | 0.04, 0.04, 0 | 3,469, 3,487, 3,756 | **4.0, 3.9, 4.0** | 1, 0, 4 |
| babble | **13.7, 13.8, 13.5** (14) | 229, 216, 229 | 0.07, 0.01, 0.01 | **3,947, 3,819**, 3,788 | 3.5, 4.8, 4.7 | 1, 2, 0 |
| restless lively | **8.1, 8.2, 7.9** (9) | 223, 224, 229 | 0.07, 0, 0.02 | 3,593, 3,587, 3,704 | 3.6, 4.2, 4.6 | 1, 4, 1 |
| seminar, four rooms at once | 8.9, 7.9, 9.2 (7) | 237, 236, 235 | 0.15, 0.18, 0.24 | 2,677, 2,612, 2,734 | 1.6 | 0, 5, 1 |

That commit also has a better guard, so not all of the rise is from this page.

## Wrong guesses
- **That a newcomer is better served by a head that already knows the room**, until their own has learned three talkers in four. Four rooms of `sixteen`
  gained 1.6 ± 0.3 dB *less* than with their own heads. A remote reference is coded, can be lost, and needs fine signals.
- **That congestion should first make signals coarser**, since the replay prefers many coarse ones (d8d9d51, removed in 6133ebc). Three babbles as real
  processes gained 12.2 dB against 12.9, and were driven to higher levels. With 16 senders the heads are also quicker.
- **That a deaf head should wait 12 ms longer.** Windows with under 8 channels went from 0.88% to 0.79%, and the 99th percentile from 206 to 212 ms.
- **That shared heads in a babble need no fine signals while they filter.** Two rooms with four heads lost 0.1 and 0.5 dB without them.
- **That the clocks' wander spoils what is known of a talker who is silent for a minute.** The replay shows no loss.

## Catching up after a jam
With the quicker repairs, a gateway took 11.25 s to catch up in `test_outages.py`'s jam, where 11 are allowed. Over eight seeds it had always taken 6.5 to 10 s:
its own bursts made a queue, which cut its budget for seconds. The budget now returns three times as fast, and the same seeds take 5.75 to 7.75 s.

## What is left
- A room still filters at most 20 tracks. A talker beyond those loses their stream, and a second or two of their next turn. More would need plans and
  announcements that span datagrams, and a high band that does without some references.
- A silent talker's reference still sends, and each silent stream costs about 30 kbps in frames and saving.
- Babble's frames meet the next slot's signals on 8 cores, and the room then has 16 senders for much of the time.
