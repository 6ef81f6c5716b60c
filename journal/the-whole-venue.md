*Current.*

# The whole venue on several machines

## The question
On one machine of 32 cores, `venue-1800` has under one core for each room. It sheds its heads, gains 2 to 6 dB, and has up to 8% of its frames late ([a-room-in-one-core.md](a-room-in-one-core.md)).
That machine cannot say whether the lateness is only a lack of cores, or also comes from what the 30 rooms share: the proxy and the archive. At 419c8d74, with 164 cores, 1.7% of frames were late, mostly on the way through the proxy.
Nor can one machine lose its power, with the writes that were not synced.

So: on the fewest machines that carry all 30 rooms, are under 0.2% of frames late, and is every frame saved, when the power of an archive's machine and of a proxy's is cut at full load?

A room takes about 1.2 cores, and a machine should be under two thirds busy. That makes seven machines of 8 cores for the rooms. The two whose power is cut need machines of their own.

## Method
`venue-1800` with its own faults, on LibriSpeech, as real processes. The machines are AMD virtual machines with AVX2, whose speeds can differ by a factor of 2. Their network is tunnelled, with an MTU of 1,500 and a round trip of 2 ms or more.
Besides the rooms' machines there are four: 8 cores for the recorder and an archive server, 4 for the second proxy and an archive server, and 2 each for the first proxy and the third archive server.
That archive server's power was cut at 37 s, and the first proxy's at 95 s. A cut drops unsynced writes and closes no connection. They were started again 10 and 8 s later.

```sh
micmesh run scenarios/venue-1800.toml --speech speech --out run --disks disks --machines "$all" --machine "$this" \
    --rooms-on 4,5,6,7,8,9,10 --archive-on 0,2,3 --proxies-on 1,3
```

"Otherwise late" below is the share of all frames that took over 250 ms, leaving out those of the 2.3 s around the proxy's cut, and each stream's first 40, which are fetched from before it was found.
The checker's `late_share` counts only frames in their talker's turns, and includes the resuming.

## Seven machines, at f23e2874
**The venue gained 4.2 dB, with 8.1% late.** The hosts of two machines took much of their processor time.

| Machine | Rooms | Busy | Taken by its host | Gain, dB | `late_share` | Otherwise late |
|--:|--:|--:|--:|--:|--:|--:|
| 4 | 4 | 68% | 0 | 8.0 | 1.2% | 0.08% |
| 8 | 4 | 70% | up to 12% | 10.0 | 0.9% | 0.09% |
| 10 | 5 | 75% | 0 | 6.7 | 1.3% | 0.25% |
| 5 | 4 | 76% | 0 | 8.3 | 1.7% | 0.40% |
| 7 | 5 | 74% | 0 | 7.5 | 1.7% | 0.64% |
| 6 | 4 | 68% | up to 36% | 0.0 | 6.6% | 5.3% |
| 9 | 4 | 50% | 21 to 58% | -12.0 | 45% | 41% |

- The archive's power cut showed in no machine's late frames. Nothing crashed, and the archive has every live frame.
- After the proxy's cut, the rooms of the six other machines had frames again in 1.4 to 1.6 s. Most of that is the client's wait for a ping's answer. It makes 1.0% of a two-minute run's frames late.
- No second was late on every machine at once, as six were at 419c8d74. So what the rooms share is no longer the cause.
- Two rooms lacked talkers. On machine 9, 1,180 archived frames of two rooms never got their `saved`. In the one that was examined, the gateway kept changing keepers, and `saved` came up to 90 s late. That is [O303](bugs/O303-a-starved-venue-ends-unsaved.md).
- **The guess of seven machines was wrong.** A room took 1.27 cores, the tunnels took more, and machines that were three quarters busy were already late.

That leaves the question open for machines that are not starved. The next run has nine for the rooms, chosen beforehand as those from which their hosts take least.

## Nine machines, at 3e3b9c53
These machines also had AVX-512, and the round trip was 4 ms or more. **The venue gained 8.3 dB, with 1.95% late and 281 ms at 99%.** All 400,554 frames were saved, and nothing crashed.
It missed 1 dB in 56 of 87,691 frames, and broke `order_emitted_at` 7 times. Frames came again within 1.4 s of the proxy's cut. A room took 1.31 cores.

| Machine | 12 | 13 | 6 | 8 | 7 | 11 | 10 | 4 | 9 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Rooms | 3 | 3 | 3 | 3 | 3 | 4 | 4 | 3 | 4 |
| Busy, % | 48 | 47 | 46 | 57 | 48 | 63 | 68 | 45 | 67 |
| Taken by its host, mean % | 5 | 7 | 4 | 5 | 2 | 3 | 5 | 13 | 13 |
| Gain, dB | 10.7 | 10.0 | 10.2 | 10.2 | 8.8 | 8.5 | 6.9 | 8.8 | 0.2 |
| Otherwise late, % | 0.03 | 0.09 | 0.10 | 0.15 | 0.34 | 0.39 | 0.67 | 2.0 | 5.7 |

**Apart from the resuming, 1.2% of frames were late, so the 0.2% is missed.** Four machines met it. Choosing by 8 s of load did not work: every host took 1% or less then, and more in the run.
