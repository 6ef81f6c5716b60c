*Current.*

# The figures of version 0.5

[docs/figures.md](../docs/figures.md) mixed a dozen commits, most of which git no longer knows. So its main figures were measured again at 17097e7d, with seeds that nothing was tuned on.
The release differs from that commit in no line of the nodes, the signal processing, the radio's protocol or the lab. Every run is here. What the page said before is [at the end](#figures-of-builds-between-041-and-05).

## The day

    micmesh day --real --first-seed 990000 --rooms 30 --speech SPEECH --noises NOISES --out DIR

Each room was played once. Reception 990014 was still counting its words when time ran out, and has no result. **Three rooms make most of the misses,** 990013, 990020 and 990025, and three gained under 2 dB, 990016, 990020 and 990021. None was traced.
The first 17 rooms to end had shown 1 miss in 400 frames.
The noises are recordings, of the set that training may use; only the voices are certainly new to the networks. No room was paired with 0.4.1.

| Room | Loudspeakers | Gain, dB | Misses | Checked | Leak, dB | Ghosts | Unlinked | Wrong links | Degraded | Late | Delay at 99%, ms | Other breaches |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 990000 keynote | presenter | 4.2 | 0 | 1,548 | -28 | 0 | 0 | 0 | 2.6% | 0.00% | 183 |  |
| 990001 panel | none | 9.0 | 4 | 1,515 | -25 | 2 | 0 | 0 | 2.1% | 0.00% | 200 |  |
| 990002 board | none | 6.9 | 1 | 1,773 | -25 | 0 | 0 | 0 | 1.1% | 0.09% | 193 |  |
| 990003 workshop | none | 7.8 | 2 | 4,518 | -27 | 1 | 0 | 0 | 0.8% | 0.00% | 198 |  |
| 990004 reception | none | 9.8 | 11 | 9,222 | -16 | 6 | 1 | 0 | 1.6% | 0.39% | 239 |  |
| 990005 keynote | presenter | 10.7 | 1 | 1,453 | -44 | 2 | 2 | 0 | 3.3% | 0.00% | 191 |  |
| 990006 panel | presenter | 10.1 | 1 | 1,549 | -19 | 1 | 1 | 0 | 2.1% | 0.11% | 190 |  |
| 990007 board | none | 9.5 | 5 | 1,781 | -25 | 1 | 2 | 1 | 2.1% | 0.00% | 198 |  |
| 990008 workshop | none | 11.1 | 0 | 3,757 | -22 | 1 | 0 | 0 | 0.6% | 0.00% | 183 |  |
| 990009 reception | none | 8.7 | 4 | 7,124 | -24 | 1 | 2 | 0 | 1.0% | 0.01% | 201 |  |
| 990010 keynote | none | 6.8 | 0 | 1,536 | -20 | 0 | 0 | 0 | 0.2% | 0.00% | 180 |  |
| 990011 panel | roving | 8.0 | 16 | 1,730 | -14 | 5 | 3 | 0 | 4.6% | 0.05% | 201 |  |
| 990012 board | none | 8.9 | 0 | 1,712 | -31 | 0 | 0 | 0 | 2.0% | 0.00% | 202 |  |
| 990013 workshop | none | 6.0 | 64 | 2,978 | -28 | 0 | 0 | 0 | 2.8% | 0.03% | 206 |  |
| 990015 keynote | none | 6.0 | 0 | 1,354 | -24 | 1 | 0 | 0 | 1.4% | 0.00% | 200 |  |
| 990016 panel | none | 0.1 | 7 | 1,338 | -21 | 3 | 4 | 2 | 5.7% | 0.12% | 199 |  |
| 990017 board | none | 6.6 | 6 | 1,812 | -19 | 0 | 0 | 1 | 0.9% | 0.00% | 192 |  |
| 990018 workshop | none | 8.4 | 12 | 4,448 | -18 | 2 | 0 | 0 | 2.4% | 0.07% | 219 |  |
| 990019 reception | none | 10.8 | 3 | 7,691 | -23 | 0 | 0 | 0 | 0.9% | 0.03% | 213 |  |
| 990020 keynote | presenter | -3.3 | 102 | 1,371 | -13 | 2 | 9 | 1 | 8.6% | 0.06% | 193 |  |
| 990021 panel | roving | 1.5 | 2 | 1,723 | -16 | 5 | 3 | 3 | 3.6% | 0.00% | 187 |  |
| 990022 board | none | 5.7 | 0 | 1,467 | -23 | 0 | 0 | 0 | 1.2% | 0.00% | 182 |  |
| 990023 workshop | none | 10.0 | 6 | 5,011 | -22 | 2 | 0 | 0 | 1.5% | 0.00% | 201 |  |
| 990024 reception | none | 9.0 | 5 | 7,318 | -22 | 0 | 0 | 0 | 1.7% | 0.04% | 217 |  |
| 990025 keynote | none | 7.2 | 118 | 1,432 | -18 | 0 | 0 | 0 | 4.4% | 0.06% | 192 |  |
| 990026 panel | presenter | 11.7 | 1 | 1,675 | -28 | 0 | 0 | 0 | 1.0% | 0.00% | 181 |  |
| 990027 board | none | 8.8 | 9 | 1,617 | -21 | 0 | 0 | 0 | 2.0% | 0.00% | 193 |  |
| 990028 workshop | none | 10.5 | 2 | 4,251 | -24 | 1 | 0 | 0 | 1.0% | 0.17% | 202 |  |
| 990029 reception | none | 12.7 | 0 | 8,000 | -24 | 1 | 0 | 1 | 2.1% | 0.83% | 239 |  |

Wrong words. The first two columns are by Moonshine tiny, and captions are by Whisper large-v3-turbo. The other rooms were played with `--no-words`, to save time.

| Room | Streams | Best microphone | Captions | Captions of the best microphone |
|---|--:|--:|--:|--:|
| 990000 keynote | 36.9% | 26.4% | 11.1% | 13.6% |
| 990001 panel | 24.3% | 25.3% | 4.5% | 10.6% |
| 990002 board | 39.1% | 38.8% | 21.0% | 19.9% |
| 990003 workshop | 20.0% | 30.9% | 8.6% | 14.3% |
| 990004 reception | 51.6% | 81.9% | 26.6% | 47.3% |
| 990005 keynote | 47.0% | 24.4% | 14.3% | 17.4% |
| 990006 panel | 34.8% | 31.2% | 18.4% | 19.3% |
| 990007 board | 34.2% | 53.2% | 15.5% | 26.5% |
| 990008 workshop | 25.4% | 60.9% | 11.3% | 30.0% |
| 990009 reception | 32.0% | 59.9% | 18.9% | 35.9% |
| 990013 workshop | 26.7% | 30.3% | 10.0% | 15.5% |
| The mean | 33.8% | 42.1% | 14.6% | 22.7% |

## In real time

f19b7a90 (0.4.1) and 17097e7d (0.5) took turns on a virtual machine of 32 Zen 3 cores that ran nothing else, with its memory touched and the rooms rendered beforehand.
`lively` had the seed 990102 and lasted 60 s, and `venue-1020` had 990107. `venue-1800` had 990108 and lasted 90 s, on a second such machine, with no old side; time ran out before its third run.
Every frame was saved, and nothing crashed.

| Run | Gain, dB | Misses; checked | Ghosts; unlinked; wrong links | Leak, dB | Degraded; late, % | Delay at 50 and 99%, ms | Remarks missing | Cores a room | Core-seconds that the host took |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `lively`, 0.4.1 | 12.36 | 0; 2,121 | 0; 0; 0 | -34 | 1.69; 0.08 | 172, 237 | 0 of 41 | 2.42 | 0 |
| 0.5 | 12.54 | 0; 2,128 | 0; 0; 0 | -27 | 1.16; 0.08 | 170, 222 | 0 | 2.49 | 0 |
| 0.4.1 | 12.41 | 0; 2,138 | 0; 0; 0 | -29 | 0.89; 0.12 | 170, 220 | 0 | 2.07 | 0 |
| 0.5 | 12.04 | 0; 2,139 | 0; 0; 0 | -35 | 1.19; 0.04 | 172, 222 | 0 | 2.40 | 0 |
| 0.4.1 | 11.27 | 1; 2,116 | 1; 0; 0 | -25 | 1.82; 0.04 | 169, 218 | 0 | 2.25 | 0 |
| 0.5 | 12.25 | 2; 2,142 | 0; 0; 0 | -38 | 0.88; 0.04 | 170, 220 | 0 | 2.21 | 0 |
| `venue-1020`, 0.4.1 | 8.51 | 46; 51,531 | 5; 19; 0 | -18 | 7.19; 1.46 | 184, 276 | 2 of 957 | 1.35 | 15 |
| 0.5 | 10.16 | 4; 52,543 | 0; 7; 0 | -22 | 4.99; 0.64 | 185, 244 | 3 | 1.30 | 2 |
| 0.4.1 | 9.22 | 6; 51,115 | 2; 23; 0 | -20 | 7.38; 1.63 | 184, 316 | 3 | 1.32 | 1 |
| 0.5 | 9.32 | 7; 51,844 | 0; 12; 1 | -21 | 5.74; 0.77 | 196, 245 | 2 | 1.22 | 61 |
| 0.4.1 | 9.69 | 3; 52,266 | 1; 9; 0 | -20 | 5.96; 0.84 | 184, 246 | 4 | 1.35 | 4 |
| 0.5 | 10.85 | 4; 53,097 | 2; 4; 0 | -23 | 4.25; 0.51 | 185, 243 | 2 | 1.29 | 1 |
| `venue-1800`, 0.5 | **-5.21** | 2,664; 40,166 | 39; 58; 11 | -9 | 43.5; 29.5 | 228, 1,260 | 7 of 1,224 | 0.91 | 25 |
| 0.5 | **-0.64** | 1,666; 50,025 | 23; 47; 8 | -11 | 27.1; 12.0 | 215, 474 | 8 | 0.89 | 8 |

**One room is level** with 0.4.1. **The venue of 1,020 has fewer late and degraded frames in every run,** and its median gain is 0.9 dB higher, though the ranges of gain overlap. Neither broke any promise but that of 1 dB.

**`venue-1800` fails on a Zen 3 even when its host is quiet.** [crowded-machines.md](crowded-machines.md) saw it collapse on one with a busy host, and a quiet host is not enough.
The runs broke `order_emitted_at` 1,010 and 845 times, and `order_unmarked` 1,130 and 749 times. The first also broke `talkers_missing` twice, and found 92% of the talkers; the second found 99%.

## The parts

These ran on the second machine, side by side on separate cores, each with a limit of 110 s. **The old side had fewer neighbours,** since it ran only the first four rows. Cores may share their caches, or be two threads of one.

| | Cores | 0.4.1 | 0.5 |
|---|--:|---|---|
| `proxy_delay 100`: ms at 50%; at 99% | 3 | 0.96, 1.21, 1.95; 69, 101, 544 | 0.52, 0.65, 0.60; 8.8, 10.3, 7.2 |
| `proxy_delay 100 --tls` | 3 | 1.60, 3.29, 3.27; 132, 127, 222 | 1.08, 1.37, 1.07; 23, 24, 18 |
| `proxy_delay 300` | 3 | No result, three times | No result, three times |
| `separate_time`, seed 990110: seconds; of processor time | 4 | 35.9, 39.0, 38.4; 49, 52, 53 | **49.8, 54.9, 53.1**; 65, 70, 69 |
| `proxy_delay 30 --venue` | 12 | | 0.47, 0.48, 0.47; 2.7, 2.9, 2.3 |
| Its splice, in ms: the median; the worst | | | 29, 25, 222; 37, 37, 311 |
| `proxy_delay 100 --venue` | 12 | | 0.55, 0.62; 9.0, 15.8. **The third gave no result** |
| Its splice | | | 146, 48; 167, 71 |
| `losing_a_proxy kill`, and `freeze` | 3 each | | **No result, three times each** |

No listener was broken in a run that gave a result. The runs of `proxy_delay` with none had opened their meetings and printed nothing more. Their logs were not kept, and **none was traced.**
One run in three of `100 --venue` had given none before, too, so that may be a hang of the benchmark or of the proxy. Whether `separate` is slower, or only had busier neighbours, was not settled.

**The limit was too short for `losing_a_proxy`,** whose room alone lasts 100 s. Both kinds were then tried once more, on four cores that other tests also filled, with Moonshine for captions.
The frozen run's room lacked processor time for 93 s of 100. Clients went on after 0.25 s, RTP after 0.5, an order after 1.4, a mute after 2.5, Ogg after 4.6 and captions after 36.
The killed run ended with a client that could reach neither proxy, perhaps since the room ended first. That was not traced. Neither run can stand for a quiet machine, so the page keeps the earlier table.

`one_failure.py` then had the machine to itself, with the seed 990109. Each cell has late frames and degraded ones, of 1,032 or 1,033. A twin took over once for each of the leader's five faults, and never otherwise.

| Fault | First run | Second | Third |
|---|--:|--:|--:|
| Kill the gateway | 0, 6 | 0, 19 | 0, 23 |
| Pause it for 0.3 s | 14, 54 | 8, 6 | 8, 3 |
| Pause it for 4 s | 8, 53 | 8, 1 | 0, 7 |
| Cut it off | 35, 130 | 0, 30 | 8, 81 |
| Kill the standby | 0, 19 | 0, 7 | 0, 16 |
| Kill a proxy | 0, 8 | 0, 0 | 0, 2 |
| Pause a proxy | 0, 0 | 0, 3 | 0, 1 |
| Kill the coordinator | 0, 4 | 0, 34 | 0, 5 |
| Kill a head | 0, 20 | 6, 46 | 0, 37 |
| Kill the time master | 0, 3 | 0, 2 | 0, 3 |
| Pause the keepers | 0, 3 | 0, 0 | 0, 1 |
| Kill an archive server | 0, 0 | 0, 2 | 0, 0 |
| Restart the gateway | 1, 5 | 1, 6 | 1, 24 |

`small_rooms` ran once, on the seeds 990200 to 990219: 755 errors in 3,120 words, against 1,187 for the louder microphone. Four rooms make 380 of the 432 by which they differ.

## Figures of builds between 0.4.1 and 0.5

This is what the figures' page said before, word for word. A figure that names no commit is of version 0.4, but for the small rooms, and the rows of the last client and of `micmesh rtp`, which are of builds after 0.4.1.

### A real day

The benchmark is a day of drawn rooms, here 27 of five kinds. On a *real* day, talkers turn and walk, cups clink, microphones
differ, and some rooms have loudspeakers. Gain is over the room's best microphone for each talker; late audio counts as silence. The figures of f19b7a90, in the same rooms, are in brackets.

| Kind | Rooms | **Gain**, dB | Frames over 1 dB worse | Degraded | Leak, dB | Ghost streams |
|---|--:|--:|--:|--:|--:|--:|
| keynote | 7 | **7.6** (8.1) | 10 of 10,309 (760) | 3.9% (2.6%) | -24 (-33) | 12 (7) |
| panel | 6 | **7.3** (6.5) | 24 of 9,114 (28) | 2.3% (2.5%) | -22 (-23) | 3 (3) |
| board | 5 | **8.4** (8.3) | 78 of 8,762 (290) | 4.9% (1.9%) | -22 (-21) | 7 (5) |
| workshop | 5 | **8.9** (8.9) | 9 of 17,367 (9) | 1.9% (1.7%) | -22 (-28) | 4 (4) |
| reception | 4 | **10.2** (9.7) | 11 of 33,964 (14) | 1.4% (3.0%) | -25 (-29) | 6 (3) |
| all | 27 | **8.4** (8.1) | 132 of 79,516 (1,101) | 3.0% (2.3%) | -22 (-26) | 32 (22) |
| with loudspeakers | 11 | **7.4** (6.7) | 34 of 16,319 (787) | 3.5% (2.8%) | -22 (-26) | 15 (10) |

That is `micmesh day --real --no-words`, on virtual time, with seeds from 970000. Each room was played once, by [one of four commits from 27c1bb44 to b866e598](spent-streams.md#the-third-trial). The voices are 16 of LibriSpeech's readers, on whom none of our networks was trained.
Gains and leaks are medians over rooms, and shares are means. The worst room gained 2.3 dB. The mean gain rose by 0.3 ± 0.5 dB, which so few rooms cannot tell from none.

**The 1 dB promise was missed in 1 frame of 600,** and the worst room missed 36 times. The checker found no other breach, and every frame was saved, but 24 rooms had a ghost, an unlinked talker or a wrong link.
The delay at 99% was 200 ms in the median room, and 4.4 s in the worst. At most 1.6% of a room's frames were late. [The guard](../docs/internals/guard.md) buys its fewer misses with leak and degraded frames.

Words were last counted at 3e3b9c53, in 25 rooms from seed 900200. A small recogniser had 30% wrong in the streams, counting every word that leaks in, and 40% at the best microphone.
Captions, by Whisper on [the clear signal](../docs/reference/live-api.md#the-clear-signal), had 13% against 22%.

### In real time

But for the rows that name another commit, these are real processes at 3e3b9c53, with the same voices, on an AMD virtual machine of 32 cores with AVX2. `lively` lasted 60 s, and `venue-1800` 90 s. Their seeds were also used in development.
Each cell has three rounds. **Only the second was quiet:** the machine's host took 5% of its processor time in the first, and 12% in the third.

| Scenario | **Gain**, dB | Delay at 99%, ms | Late, % | Misses of 1 dB | Cores a room |
|---|--:|--:|--:|--:|--:|
| `lively`, default heads, [at 008a974c in three other, quiet rounds](one-leader.md#what-all-the-fixes-cost-one-room) | **12.6, 11.8, 11.7** | 222, 230, 238 | 0.16, 0.08, 0.04 | 0, 1, 1 | 2.5, 2.4, 2.6 |
| `lively`, a head for each group | **11.0, 13.1, 12.7** | 214, 212, 218 | 0.1, 0, 0 | 2, 1, 0 | 3.1, 2.5, 2.8 |
| `lively` with 0.3.1, in turn with those | 10.3, 10.4, 11.8 | 238, 237, 231 | 0, 0, 0 | 0, 0, 0 | 6.2, 6.3, 5.2 |
| `venue-1020`, with faults, [at c9ecd9cb in three other, quiet rounds](one-ladder.md) of 120 s | **9.6, 9.5, 9.6** | | 1.0, 1.0, 1.2 | 4, 15, 5 | |
| The same, [at 07b6bad9 in three later rounds](spent-streams.md#as-real-processes), in which 62e13582 gained 7.9, 9.0 and 7.6 | **8.4, 10.1, 8.3** | | 1.7, 1.2, 1.8 | 19, 158, 6 | 1.3, 1.3, 1.2 |
| `venue-1020`, [in one quiet run](crowded-machines.md) on a Zen 5, with the lab's priorities for a crowd | **11.8** | 239 | 0.5 | 12 | 1.2 |
| `venue-1800`, likewise, for 120 s | **7.2** | 302 | 2.3 | 29 | 0.8 |
| `venue-1800`, with faults | **-9.4, 2.5, -16.3** | 22570, 5015, 20810 | 47, 8.6, 84 | 472, 101, 9 | 0.7, 0.9, 0.8 |

The priorities for a crowd are the lab launcher's, and no venue's. Without them and two smaller changes, the same machine gave 11.6 and 4.0 dB. With them, `venue-1800` still collapsed on a Zen 3 whose host took 17% of its time.

Nothing crashed. Every frame got its `saved`, except in the last round of `venue-1800`, where 79% did. Each `venue-1800` broke the promise of order, and its two worst runs lacked talkers and had few frames that could be checked.

On nine machines of 8 cores, with four more for proxies, archive and client, `venue-1800` gained 8.3 dB and saved every frame, while the power of a proxy and of an archive server was cut. 2.0% of frames were late, or 1.2% without the resuming.
That is one run, on a tunnelled network and machines of uneven speed ([method, and a worse run on seven](the-whole-venue.md)).

[Where the time goes](where-the-time-goes.md) sets the whole venue's cores, delay and waits beside their limits.

On a model of Wi-Fi beside a busy network, 57 slow boards and three wired nodes gain as much as fast nodes on the lab's radio ([figures](roles.md)).
In [journal/peers.md](peers.md), guided source separation, which is offline and is told the turns, had fewer word errors than an earlier commit's streams in most rooms.

### Losing a gateway

With a [twin](../docs/internals/twins.md), 18 of 20 faults of the leader made no frame late. The worst made 5 late and 124 degraded: `scenarios/one-failure.toml` on virtual time, with seeds 7201, 7202, 7211 and 7212.
As real processes, on ten cores of a virtual machine at 24a09875, 15 such faults made 0 to 41 frames late, of about 1,030 each, with a median of 8. At f19b7a90, twelve made 40 to 672.
That was `benchmarks/one_failure.py`, and [the journal](false-takeovers.md#figures) has each fault.

### Losing a proxy

| Seconds from the loss until | Killed | Frozen, with no reset |
|---|--:|--:|
| The last of 12 clients has a frame that was captured after the loss; any frame takes about 0.15 | 0.31 | 0.16 |
| An order is answered | 0.1 | 1.3 |
| A mute is confirmed, counted from its sending by a client that has not noticed the loss | 0.1 | 1.5 |
| `micmesh rtp` has sound; the rig shows no less than 0.5 | 0.5 | 0.5 |
| The other proxy gives Ogg to a player that asks at once | 0.9 | 2.1 |
| It gives captions to such a reader, from a recogniser that had to start | 4.0 | 2.3 |
| A room's page shows a mute that was pressed at the loss | 2.1 | 2.4 |
| A phone shows the other proxy's captions, not counting the recogniser's start | 1.5 | 5.1 |

These are the worst of one or two runs on three shared cores: of `python -m tests.proxy.losing_a_proxy kill` or `freeze`, with a room of six nodes, and
of the pages' test in `tests/proxy/test_failover.py`.

### What one proxy carries

| Rooms, with a listener each | Delay through it at 50 and 99%, ms | Cores: proxy + copier |
|---|--:|--:|
| 100 | 0.2 and 0.9 to 2.1 | 0.7 + 0.14 |
| 100, with TLS | 0.2 and 1.9 | 0.6 + 0.18 |
| 300 | 0.5 and 11 | 1.0 + 0.3 |

That is `python -m benchmarks.proxy_delay ROOMS`, with no standbys, and the whole venue on three cores of a virtual machine. A venue as the manual sets it up costs more:

| Rooms, with standbys and a listener each | Delay through it at 50 and 99%, ms | Cores: proxy + copier | Every room is taken over at once: median and worst splice, ms |
|---|--:|--:|--:|
| 30 | 0.5 to 0.6, and 2.0 to 2.3 | 0.3 + 0.3 | 21 to 27, and 31 to 39 |
| 100, with one copier | 1.2 to 2.8, and 16 to 17 | 1.0 + 0.9 | 60 to 92, and 370 to 680 |

That is `python -m benchmarks.proxy_delay ROOMS --venue` at 2ae2e1e0, with TLS on both sides and a second proxy, on a quiet AMD EPYC with 32 cores: three runs, of which one of 100 rooms gave no result.
A proxy now has three copiers for 100 rooms, which has not been measured. At about 100 such rooms its own process fills its core.
It then asks the gateways and the archive less often, and so hears later of another proxy's orders.

### Separating

On 4 x86 cores, `micmesh separate` took 29 s for a minute of 40 files with three talkers (one run of `benchmarks/separate_time.py`).

### Small rooms

`python -m benchmarks.small_rooms --speech DIR`, on seeds 7000 to 7019 and LibriSpeech readers, run once. A room is a minute of people who take turns at two to four microphones, some of which suppress noise or jump by 4 ms.

| Word errors (cpWER, by Moonshine tiny) | `micmesh separate` | Opening the louder microphone |
|---|--:|--:|
| All 20 rooms, 3,147 words | 23.0% | 45.6% |
| The 15 in which each talker has a microphone, in words | 474 | 626 |

Each talker had one file in all 20. The louder microphone had 1 to 4 fewer errors in six rooms: where it picks the right microphone, the two are level.
