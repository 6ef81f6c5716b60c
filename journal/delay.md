*Current for the stages. [looks.md](looks.md) has replaced the earlier look, which [this patch](delay.patch) made for the code of its day.*

# A frame's delay, stage by stage

## The problem
With cores to spare, the typical frame of `lively` was 160 ms old when it left, though the architecture said 140. Every hiccup comes out of the 90 ms that are left.

## Where it went
These are medians of a frame's age in ms, in a lively room of 60 nodes with two heads (seed 108, 48 s, counted from 26 s), at e3442674.
Virtual time charges nothing for work. `benchmarks/delay_stages.py` prints these stages, for a whole run. The real processes ran on four cores of a busy Zen 4, with the same spies. Each column is one run.

| Stage | Floor | Virtual | Real | What it waits for |
|---|--:|--:|--:|---|
| The frame's last block is recorded | 96 | 96 | 96 | 64 ms of frame, and 32 of look-ahead |
| The last signal is usually in | 121 | 127 | 129 | 24 turns of 0.83 ms, and a hop of 5. The rest is the queue behind fine signals |
| A head filters | 121 | 131 | 133 | Jitter, and its next look |
| It has made its frames | 125 | 131 | 144 | The filter and the guards |
| A frame is at the gateway | 132 | 141 | 152 | The other frames, the sketches, and a hop |
| It is published | 132 | **160** | **170** | The slot's other frames, and **the gateway's next look** |

**The floor** is for this design on a channel of 4 Mbps, with 3 ms of delay and 2 of jitter. It adds the airtime of 24 signals of 400 bytes, two hops, 2 ms for half of the frames, and a head's roofline of 3.7 ms.

## The earlier look
Nothing routine wakes a steady gateway: it looks for frames. It looks when its slowest stream is about to ask again, which is 5 ms after four frames in five have come.
So the typical frame lies in its socket for 18 ms. With the patch it looks from 10 ms before the first frame is overdue, and then every 3 ms. A slot's frames still leave together.

| `lively`, virtual, one run each | Published: 50, 90% | Steps of the gateway a second | Frames asked for again, a second |
|---|--:|--:|--:|
| Before | 160, 176 | 115 | 11 |
| From 5 ms before | 147, 172 | 140 | 19 |
| From 9 ms before | 152, 178 | 168 | 20 |
| From 7 ms before, and the sketches from 20 to 32 ms into the slot, not 23 to 41 | 149, 173 | 144 | 16 |
| From 7 ms before, and the sketches from 42 to 60 ms | 145, 175 | 162 | 18 |

These rows differ by less than three draws of the channel do (145, 150 and 150 for the second). We took 10 ms since real heads vary more than virtual ones:
from 5 ms before, real processes still had 10 ms between the typical frame's arrival and its publication. The sketches stay, since the late window is where real heads send their frames.

## What it gained
| The checker's figures, before and after | Median, ms | 99%, ms | Gain, dB | Degraded | Late | Misses |
|---|--:|--:|--:|--:|--:|--:|
| `lively` with two heads, virtual, three draws of the channel, from 5 ms before | 162, 153 | 213, 209 | 14.4, 14.5 | 1.6%, 1.2% | 0.07%, 0 | 1, 1 |
| A real day's 16 panels and boards (seeds from 960000), virtual, with `--heads auto` | 145, 141 | 199, 196 | 7.8, 7.7 | 1.8%, 1.9% | 0.06%, 0.07% | 46, 43 |
| `lively` with two heads, real processes on a quiet Zen 3, four runs, against f19b7a90 | 172, 162 | 231, 232 | 13.4, 13.3 | 2.2%, 2.1% | 0.06%, 0.13% | 1, 1 |
| A meeting, likewise | 168, 157 | 234, 231 | 6.0, 5.5 | 4.1%, 3.9% | 0.6%, 0.6% | 0, 0 |

These are means, but for the misses. The day's gain changed by -0.05 ± 0.34 dB, so 16 rooms cannot show that it cost under 0.2. Its other kinds of room were not played.
The real runs have all other changes since f19b7a90 too, two of each four had huge pages, and [each is listed](cost-of-a-room.md#the-total). In a third turn of them the host was busy, and both versions took 182 to 185 ms: a starved gateway keeps a beat of its own.

**The aims of 145 and 205 ms are missed as real processes.**

## What it costs
- The gateway steps about 35 times more a second. As real processes it took 0.180 cores before and after (one run each, from 5 ms before).
- Streams then ask for a missing frame when they always meant to, and so more often. Gathering had put that off by up to 12 ms.
- With a head for each group, frames were spread over more heads and came sooner, so such rooms gain only about 4 ms.

## Why it was taken back
It shifts every seeded room, and four of the slow tests turned. One of them could not be mended without easing it.

| Test, in `tests/gateway/` | With the patch |
|---|---|
| `test_owed_sound.py`, speech on the nodes' disks through a reboot, with an empty disk at the gateway | The nodes must have removed their spools 30 s after the reboot. Without the patch they do so in the last half second. With it the second look ends 3 s later, and so does the spool. Nothing is lost |
| `test_saving.py`, a frame between any two `groups` | It showed [a real race](bugs/GQ1-two-groups-with-no-frame-between.md), which is fixed |
| `test_remarks.py`, KN18 at 11.5 s; `test_owed_sound.py`, O221 at 450 s | Both expected failures pass by luck. KN18 still shows at 11.8 s, and O221 needs a longer outage |

Storing a large settled span at once, and not every 4 s, released that spool 1 s sooner. That was too little, and turned another case. **To apply the patch,** make the second look after a reboot about 3 s quicker. It read 2 s of sound a second there.

## Not built
| Option | It would save | Why not |
|---|--:|---|
| A head's last frame wakes the gateway | 1.5 ms | Jitter lets it overtake the others, so the gateway must still look again |
| Each head's frames leave without the other's | About 4 ms | Twice the journal's writes and the keepers' wakes |
| One head sends all frames | 3 to 5 ms, measured with a lone head and a napping partner | Both [lose gain](cost-of-a-room.md). It was not tried with a partner that does all its work |
| Heads look every 2 ms | About 1 ms | More wakes |

The savings without a measurement are estimates.

## What stands in the way
**The air.** Signals, sketches and frames fill three quarters of the channel, and the signals alone take 31 ms from the slot's end. Each 100 bytes off every signal would save 5 ms, if the turns shrank with them.
After that comes the head's own work, which takes 10 ms on a busy machine.

**Wrong guess:** that the protocol set the delay, and that only shorter blocks could lower it. The largest stage after the air was a timer.
