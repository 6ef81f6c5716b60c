# The bridge: keeping phones in step from their sound

Phones are late by unknown amounts, their packets jitter, they drop samples unannounced, and their responses differ. Given straight to nodes, a
prototype's modelled phones gained 2.2 dB where nodes gained 9.9. [The internals page](../docs/internals/bridge.md) says what the bridge does now.
**No real phone was used, and every figure of the model is a guess.**

Unless it says otherwise, a figure is from rooms like those of `scenarios/phones.toml`, of 90 s on virtual time, with development voices and seeds 101 to 110.
One room varies by about 1 dB between runs that differ in anything, so five rooms cannot show less than 0.5 dB.

## The result

Twenty rooms that nothing was tuned on were run once, at 665ade92; [the figures](../docs/figures.md#modelled-phones) have the table.
Phones gained 1.2 ± 0.2 dB less than nodes, and no frame was late. **The aim of no breach was missed by one frame.** A phone dropped 10 ms at the very start of a
degraded frame, which so did not match the room's sound.

## What each part gains by itself

| Part | Rooms | Without, dB | With, dB | Otherwise |
|---|--:|--:|--:|---|
| Following rates | 3 | 1.6 | 11.9 | 36 jumps of order |
| The mesh allowing for the wait | 1 | -2.1 | 11.2 | No slips in either |
| Catching slips at each packet, against the slow search alone | 5 | 9.0 | 11.4 | 17 breaches of order or labels, against 2. The second run also allowed for travel. With no slips at all, 11.5 dB |
| Leaving out two devices that are 150 ms later | 3 | 7.5 | 11.1 | 20% of frames degraded, against 0.3% |
| Levelling | 5 | 10.5 | 11.6 | |
| Leaving out the third of devices that suppress noise | 2 | 4.4 | 7.2 | WebRTC's suppressor, applied to the truth too. With no suppression, 11.9 dB |
| True offsets, which is the most that chirps could give | 5 | 11.6 | 11.4 | So no chirps were built |

The error of rate was 5 to 20 ppm after 5 s, 2 to 9 after 10 s, and 0.3 to 0.6 after 40 s (four rooms). All devices were placed within 2.6 s.
With six of twelve devices frozen for 10 s each, two rooms gained 10.4 dB, and kept order.
With clatter, unlike microphones and more echo, single rooms of 3, 6 and 24 devices gained 6.2, 6.4 and 11.5 dB, where nodes gained 7.3, 7.2 and 11.9.

## The wait: true dates, or later ones

The slowest phone's sound comes some 90 ms after the promptest's. The prototype dated the whole room later, so that the mesh saw prompt cards.
But then the gateway thinks that frames are younger than they are. Dated 60 ms later, one room broke the promise of order 381 times, and at 95 ms 313 times.

So sound keeps its true date, and the mesh is told of the wait. The first version of that (f8355c9b) gained -2 dB. There were four causes:

1. A head took the wait for the radio's transit time, kept as much again for the way to the gateway, and so gave up before any signal could come.
   This was nearly all of the loss. The first fix forgot that a signal's stated hold leaves out its turn, and still failed with 24 senders: -1.0 dB, against 11.5.
2. The gateway held frames until their microphone's next was recorded, which was never in time: 241 ms at the median, against 212.
3. Offsets found from one talker make that talker seem equally far from all devices, and the room was then judged inseparable.
4. The tracker ran before the last sketches had come.

Our first guesses were the levelling and the tracker's lag. Neither helped by itself.

The delay that all devices share cannot be seen. It was 14 to 29 ms in four rooms, and the gateway keeps 20 ms in hand for it.
With 24 ms, real heads missed 1.4% of frames by that margin alone. **Real phones that are all over 50 ms late would be late unknown to anybody.**

## Slips

| Detector | Finding |
|---|---|
| The search of `micmesh separate`, once a second | It needs 3 s, and costs 2.5 dB. It stays, for slips under 6 ms |
| The click at the cut, in the residual of linear prediction | At one false alarm in 1,000 packets it found 13 to 24% of cuts. Not built |
| Rules on arrival times, and a CUSUM of the sound (8742ec34) | Of 91 drops, 27 were left to the slow search, and 1,795 blocks reached nodes out of step |
| The odds of each size, weighed by arrival and by sound | Of 80 drops none was left, and 9 blocks reached nodes. Mended in 0.07 s at the median. No false one in 90 minutes of devices |

The last two rows had four times the usual slips. Those 9 blocks are the limit of the design: the slowest device has no time in hand, and a drop of 10 ms
hides in 30 ms of jitter. Such a block breaks a promise if a stream passes that microphone through just then.

A drop during a device's first two seconds left it 10 to 20 ms out for good. Now a device is not placed while its delay seems to have risen, and the paths
are first learned from the second that placed it. In ten rooms with four times the slips, one device was still 18 ms out for 43 s.

## Offsets

| Estimate from two seconds; ten rooms, seven starts each | Error, ms rms | Between the worst two, ms |
|---|--:|--:|
| The middle of each pair's delays | 1.7 | 5.6 |
| The same, from 32 s | 0.9 | 3.2 |
| The centroid of all paths, echoes included | 3.1 | 10.4 |
| The middle, less the travel that coherence suggests | 0.9 | 3.0 |

With several tables the error stays near 7 ms, for which one room lost 0.4 dB. An error over 2 ms can break the promise of order when a stream changes
microphone. Chirps would end that, at the price of a dozen beeps as each meeting opens.

## Noise suppression

A device's excess over the room's level is compared between pauses and speech, by the lower quartile in speech, so that a near talker does not count.
In five rooms plain devices gave -4.7 to 2.5 dB, gain control -4.1 to 1.1, and WebRTC's levels 2 and 3 gave 3.2 to 17.5. Its mildest level is missed.
With the median in place of the quartile, plain devices reached 6.3. A microphone with 7 dB less hiss than all the others would be left out wrongly.

Leaving devices out showed an older fault. A node whose sound has stopped denies a slot only after 5 s, so a late stream used up its tries on that node for
every frame, and stayed 1.1 s behind for good: -0.7 dB. The gateway now passes over such a node.

## Sound cards

With cards up to 80 ms late, five rooms gained 12.2 dB behind the bridge and 11.3 with [the survey](late-cards.md), each room more, and missed the 1 dB promise 18 times
against 168. Prompt cards gained 12.1. The bridge's frames took 17 ms longer at the median.
A room with only cards still uses the survey. The bridge drops a card that shares no sound with the rest, serves one machine, and takes one channel,
and none of that was tried with a mixing desk or with `--join`.
