# A Wi-Fi client that dozes

**Problem.** While any client saves power, an access point holds all multicast until its next DTIM beacon, 102 ms apart or a multiple.
Nodes turn their own power saving off, but cannot turn a visitor's off. In the lab's model of an access point (`[radio.wifi]`), a room of 60 nodes then did one of two things (seed 206, 60 s, three talking at once):

| | Broken | Talkers found | `gain_db` | Late |
|---|---|--:|--:|--:|
| No wired nodes, before | `talkers_missing`: no frame at all | 0% | -17.3 | |
| Three wired nodes, before | 9 `order_jump` | 75% | -12.1 | 15% |
| No wired nodes, now | nothing | 100% | -0.35 | 0% |
| Three wired nodes, now | nothing | 100% | -0.36 | 0% |

Even the quickest beacon waits behind the rest of its clump, for as long as the load makes that. No round trip then matches the master's least delay.
So in a stubbed room of 20 wireless nodes, 19 never got room time. With a wired master some did, 4 to 6 ms out, and their frames went out as good.

**The model.** It has back-off, collisions, retries and aggregation, with the standard's timings. It has no hidden stations, runs only on virtual time, and was not held against hardware.
It lets a clump go as it stood at the DTIM beacon. An access point that adds later datagrams to a clump under way would put wireless clocks ahead by up to that clump's length.

## Options
- **An alarm and degraded frames, and nothing else.** Not built. A room whose nodes have no time has no frames to degrade, and a degraded stream still jumps when it changes between microphones that are 5 ms apart.
- **Coast through the hold.** Not built. It does nothing for a room that starts during one, and crystals wander by 2 ms within the hour.
- **Read the clumps**, which was chosen. The last beacon of a clump left before the first arrived. That pair of times is a reading whose delay is never negative and often small, so the minimum-delay filter takes it as it is.
  The master sends dense beacons at random times meanwhile, so that some leave just before a clump and some just after.

The master learns of a hold from two followers, and tells all in its beacons. The gateway then takes no head's frame, and raises `power_saving`.
The coordinator subtracts the hold from the signals' delay, since at the highest congestion levels it would stop the sketches and find nobody. It also waits that much longer for sketches and for silent nodes. These parts were not measured one by one.

## Measured
The furthest that any two of 6 nodes and the gateway were apart, in ms, over five seeds of timekeepers alone:

| Hold | First 12 s of sound | Up to 40 s |
|---|--:|--:|
| 102 ms, no wired nodes | 1.1 to 1.3 | 1.0 to 1.3 |
| 102 ms, three wired | 0.9 to 1.4 | 0.6 to 0.8 |
| 205 ms, three wired | 0.8 to 2.5 | 0.7 to 3.6 |
| 307 ms, no wired nodes | 1.3 to 3.4; in two, 12 and 25 until one station stepped | 1.0 to 3.8 |

A stream may move by 2 ms and the sound's travel when it changes microphone, so the longer holds can still make one jump. At 307 ms, clocks were up to 25 ms apart in a room's first 12 s. A clock that had settled before a hold of 102 ms moved by under 0.1 ms in its 20 s.

Whole rooms of 60 nodes, on LibriSpeech and virtual time. All frames in a hold were degraded, and all were saved.

| Room | Broken | Talkers found | `gain_db` | Late |
|---|---|--:|--:|--:|
| Three wired nodes (206 to 208, 60 s) | nothing | 100% | -0.3 to -0.7 | 0% |
| No wired nodes (206 to 208, 60 s) | nothing | 100% | -0.2 to -0.7 | 0% |
| Inboxes held too, and links that fade 2% of the time (301, 40 s) | nothing | 88% | -5.3 | 42% |
| 307 ms, inboxes held too (303, 40 s) | nothing | 100% | -6.7 | 2% |
| A hold from 15 to 30 s, three wired (302, 50 s) | 96 `never_worse` | 88% | -0.2 | 0% |
| The same room with no hold | nothing | 100% | 13.5 | 0% |

**Those 96 misses** of 1 dB are all of one stream, and 76 are from before the hold, where the room with no hold has the same frames and misses none.
For 385 of its degraded frames its talker was silent, so the bare microphone had the neighbours. That is the probable cause: the checker then gives the whole stream to nobody, and holds its filtered frames and rests against a neighbour.
A degraded frame must be its node's signal, so the room cannot mute it. The rule was left as it is, and any long degraded spell can trip it.

**Healthy rooms.** Eight stubbed rooms on the plain channel (calm, jams of 1,000 and 400 kbps, 30% loss, 30 ms of jitter, a master killed or paused, a partition) gave the same frames at the same moments before and after.
In seven on Wi-Fi, with neighbours of up to 28 Mbps or multicast at 2 Mbps, no station counted over 2 clumps at once, where a hold takes 5.

## What failed
- A follower that had been told of a hold, but had yet to see its own clumps, took their beacons for prompt ones and was 40 ms out. It now waits until it has read 12 clumps, or has heard no leap for two holds.
- The hold was first a field of every beacon. That one byte moved all timings, and showed that `test_a_halt_that_no_first_echo_shows_does_not_move_room_time` passes by luck in one case (seed 2, 3 nodes, 20% loss): room time moved by 12 ms. That was not traced. A `HeldBeacon` costs a healthy room nothing.

## Cost
Filtering is off from about 1 s after a client dozes until 10 s after it has gone. A repair to a held inbox comes too late, so a lossy link makes frames late. Beacons are not signed, so whoever has the room's key can feign a hold.
