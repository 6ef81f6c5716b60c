*Current.* It replaces the halving of heads in [cpu.md](cpu.md).

# Two heads that cover for each other

**The problem.** Every head models every talker, so eight heads repeat each other's work, and were two thirds of a room's cost. Load shedding could already leave two.
But in a prototype those lost 1.5 dB, and a death degraded half of the streams.

**The choice.** A plan may name a pair. Both filter and guard every stream, and either may send any frame. A room begins so, and gives each group a head only if its nodes prove to have time to spare.
[docs/internals/groups.md](../docs/internals/groups.md#two-heads-for-all-groups) has the rules.

Sound was measured on virtual time with LibriSpeech, in 60 s of each room (100 s of `crashes.toml`). A number is a seed of the real day, without its changes of seat.
**Each cell is one run, and any change moves a room by 1 to 2 dB.** The rules were chosen on these rooms, by tracing what both heads and the gateway did about each frame that fell back.

## Each change by itself

Gain in dB, and the share of degraded frames. Each row adds to the one above.

| | `lively` | Reception 7004 | `wifi.toml` |
|---|--:|--:|--:|
| *A head for each group, at b0bde145* | *13.6, 0.3%* | *11.2, 0.3%* | *13.2, 0.6%* |
| A pair that repairs all signals, and covers on silence or the gateway's NACK (627a89c1) | 12.0, 0.6% | 8.1, 2.6% | 11.7, 3.9% |
| A head that lacks signals asks its partner itself. From here on the filter is native. | | 10.8, 0.8% | 9.8, 4.5% |
| The queue behind fine signals is no congestion; under routine loss, fewer repairs (45dcc1e3) | | 11.1, 0.8% | 10.0, 6.5% |
| Both wait longest for speakers' references; the partner keeps its frames a slot longer (7acf5b96) | 13.4, 1.2% | | 12.6, 2.2% |
| No hand-over while signals meet a queue (cd0fab45) | 13.6, 0.3% | | |

- **A deaf head has nothing to send.** A group's own head is its reference, so in a spell of loss it still has a passthrough. The gateway's second NACK must wait for the next slot's signals and sketches, and left at 200 to 225 ms. A deaf node can still send, and asks at 142 ms.
- **Fine signals passed for congestion.** Six references are remote, and each fine signal outlasts its turn by about 0.6 ms. Rate control then took a third of the senders, in a fifth of the reception's heartbeats.
- **On Wi-Fi both heads lose the same datagram**, so cover is no help. Both gave a reference up after one repair.
- **A turn that begins in quiet begins with passthroughs**, which are degraded until the reference has been asked for detail. Asking all references while at most one person speaks (a5056018) took eight rooms from 2.6% degraded to 1.8%,
  most of that in one room. It changed their gain by -0.1 ± 0.2 dB.
- **Ghosts come with both designs.** In three rooms that had any (7004, 7016, 7019), each design had one in some run. The one that was looked at was a first talker's double, with a head for each group. None was traced further.

## Where it stands

At about 72922262. Each cell has a head for each group, then the pair.

| | Gain, dB | Degraded, % | Misses | Ghosts | CPU of the whole simulation, s |
|---|--:|--:|--:|--:|--:|
| `lively` | 13.6, 13.1 | 0.3, 0.6 | 0, 0 | 0, 0 | 84, 46 |
| `crashes.toml` | 11.9, 12.2 | 1.9, 1.3 | 0, 1 | 0, 0 | 159, 89 |
| `wifi.toml` | 12.2, 11.9 | 1.7, **4.6** | 0, 1 | 0, 0 | 95, 50 |
| Reception 7004 | 8.3, 10.6 | 1.3, 1.0 | 40, 0 | 1, 0 | 100, 54 |

`crashes.toml` recovers in 0.7 and 0.8 s. Four rooms with two microphones a node (7011, 7015, 7016, 7019, at da1fd61b) gained 5.7 and 6.8 dB, with 1.8% and 3.4% degraded.
A pair has no use of a remote reference's second microphone, and so few rooms cannot show what that costs.

As real processes on a busy machine, one of a pair takes 0.2 cores in `lively`, or 13 ms a slot. A head's roofline, counted by hand, is 3.7 ms: 315 MFLOP, and 25 MB from cold memory.
In a profile, the filter was 59% of it, the loop around the node 14%, guards and sending 6%, embeddings 4%, opening datagrams 4%, the jitter buffer with decoding 3%, and the clear signal 3%.
So frames were not packed into shared datagrams, and the jitter buffer stays in Python. Sleep for silent heads was not built: in a prototype's replay it cost 0.3 ± 0.2 dB.

With each design, the explorer passed 120 brief schedules, 12 splits, and 15 of 16 lasting ones. Lasting seed 772014 does not catch up with either, nor at b0bde145; it was not traced.
In one room of the audit, on virtual time, the pair broke no promise, and a head for each group missed 1 dB once.

## What is shed next

| Gain, dB | `lively` | 7002 | 7003 | 7004 | CPU of the simulation, `lively` |
|---|--:|--:|--:|--:|--:|
| The pair, in its nearest run | 13.6 | 11.4 | 8.5 | 11.1 | 59 s |
| **One head** | 12.7 | 11.3 | 8.5 | 10.6 | 45 s |
| The pair, with 16 senders | 11.4 | 11.1 | 7.6 | 9.8 | 50 s |

So the partner goes before any sender. A lone head's death makes every stream start cold, which is why one stall does not shed the partner.

## `auto`

Beginning with a head for each group overloads a shared machine before anything can be measured. So a room begins with the pair, and goes by how many nodes are woken over 3 ms late, which should show well before any frame is.
**The thresholds are guesses.** They are tested on scripted rooms, and were not tuned on a loaded machine. On virtual time no node is late, so `auto` leaves the pair after 10 s: `lively` then gained 13.5 dB.
As real processes on six cores of a busy machine, it kept one pair for the whole minute: 10.9 dB, none late, and 1.4 cores in all.
`HeadChoice` decides how many heads there are, and `choose_pair` which nodes. Both have since been changed: see [roles.md](roles.md).

## What failed

| | Result |
|---|---|
| No fine signals at all | No congestion, but 14 to 16% of frames degraded. |
| Congestion only from a queue of 15 ms, not 6 | `lively` rose from 12.0 to 13.3 dB, which showed the cause. It would also hide a narrow channel. |
| Twice the repairs, and the longest wait for every reference | On Wi-Fi the room was at a congestion level in most heartbeats, and gained 10.7 dB. |

**Wrong guess:** that the gateway, which knows what is missing, is the one to ask the partner.

## What is left

- Under shared loss a pair still degrades two to three times as many frames.
- A covered frame has no clear version, so the promised one stands in.
- A slow node in the pair holds up half of the streams until it gives up.
