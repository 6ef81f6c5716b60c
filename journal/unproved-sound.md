# What a bridge cannot prove is stored, withheld or marked

This page is current. It replaces the two verdicts of [GP1](bugs/GP1-a-backlog-from-another-room.md) and [ED2](bugs/ED2-a-phone-was-carried-out.md), and the dating of stops in [YS2](bugs/YS2-phones-sent-what-followed-a-close.md).

Each of those bugs took a date, a timeout or silence for evidence. Each earlier fix swapped a leak for a loss. [The internals](../docs/internals/bridge.md) have today's rules.

## Where a stop is, after a restart

No age counts the time in which a host is off. Only dates said where the stop was, and the bridge asked its phones for whatever those said.

| Option | Result |
|---|---|
| A limit of 60 s on how late a gateway starts, with the dates | It leaked at 70 s, and erased sound after three faults. Deleted. |
| **Store the stop in each device's sample numbers, before its node confirms it** | Chosen. No later word moves it: tested with a stop misplaced by -3 to +15 s, dates wrong by up to an hour, and a reboot. |
| **Name the time base in which a gateway placed a meeting** | Chosen, for the gateway's own spans. Another time base shows that the order came before this one, however late the gateway starts. |
| Have a phone's count carry the old gateway's clock to the new one, and write the stop's floor from that | Built, and it passed its tests for wrong dates. Deleted, since a confirmed stop needs no such witness: no sound follows it anywhere. It would help only unconfirmed stops, and it made a gateway trust one node's word. Commit 8f77ed0a has it. |

A mute with three phones on a busy machine was confirmed in 0.11 s before and 0.14 s after, as medians of 12. That includes the nodes' own sync of the stop.

The tests found two more faults. A new bridge did not know that a device had shut its window, and so lost a whole span that the device had missed. And a node that missed a whole mute had its device send that mute.

## A date that has jumped

The stored stop kept the phones from sending too much, but the backlog was still dated by the present. With the date 4 s ahead after a restart, it was 4 s late in its meeting ([YS4](bugs/YS4-a-wrong-date-shifts-a-backlog.md)).
That had been left open, because a jump of the date looks just like a phone that has dropped 4 s unnoticed. But those are two questions, and only one is ambiguous.

| Question | If the date has jumped | If the phone has dropped samples | So |
|---|---|---|---|
| Which dates has the backlog? | The stored count's | The stored count's, up to the drop | Always use the stored count's |
| May it send up to the stored stop? | Yes | No, that would leak | Only if most phones show one jump |

With the first answer alone, the missing seconds are a hole at the meeting's end, and no new message is needed to say so.

| Evidence of the jump | Result |
|---|---|
| Where the new gateway announces the stop, against the stored sample | Rejected by reading. A node whose lease ran out stores an earlier stop, and a successor may place a missed one earlier. All phones would bear out either. |
| When a node heard the order, against that order's date | Rejected likewise: a jam delays it for all alike. |
| **The leader's date by room time, stored with the stop** | Chosen. It does not depend on any order's place. |

A report that is held up shows too great a jump, and slow Wi-Fi holds up all alike. So both ends use the promptest of the last reports, and the bridge measures for a second before it decides.
In the test's room the backlog is then within 0.05 s of its place, for jumps of 4 s and -3 s. A jump of under 0.3 s is ignored.

Two tabs of one laptop that slept with its clock stopped would show one jump together. If they are most of a room's phones, they are believed.

## A stall that loses samples

| Option | Result |
|---|---|
| Give up the backlog | The old rule. Up to two minutes were lost. |
| Begin a new run, and send the old one too | Not built. The bridge would need two windows and two tapes for one device. The old run could not report, so a new bridge could not date it. |
| **Skip the lost numbers, by the device's own clock** | Chosen. No message and no bridge changes, so old devices work as before. The error is that of two callbacks' times, which the bridge treats as a slip. |

Samples that a buffer held across the stall may be from either side of the loss, so they are not sent. They used to be dated as if from after it.

## Where a backlog is from

`python -m benchmarks.unproved_sound 2 3 6 12` plays 16 board rooms of a minute, with recorded voices and restless talkers, in which no phone leaves.

| Evidence | Held in |
|---|--:|
| All phones are one party | 835 of 835 seconds with talk |
| All but one have their echoes of before | 151 of 428, with up to 20 misses in a row |

No live sound was put in doubt in those rooms.

| Option | Result |
|---|---|
| Drop a minority's backlog unless its echoes match | GP1's test passed, and three others lost true speech. |
| Serve a majority, and drop a lone phone | With three of four carried out, it served the other room and dropped the only true sound. |
| Serve a majority until its echoes have missed for 8 s | The guess was that echoes match in at least 43% of seconds, as with still talkers. Nine of twelve rooms missed for longer, so it raised most of the doubts and still leaked 8 s. |
| **Serve only what every phone or the echoes bear out. Withhold the rest.** | Chosen. |

The price is a person's time. If one phone does not bring its part of an outage within 10 s, most of that outage is in doubt. So is it if one phone heard other talk, and the echoes do not show which.

A doubt travels apart from its sound, since live sound is doubted only after it has left. The node repeats it, keeps it on its disk, and sends it with its answers. A node's clock does not outlast a reboot, so the disk has the gateway's dates, as the spool does.

## A phone that rustles

The first version withheld any lively second that one phone alone had heard. Its rooms for measuring had no handling noise. On a real host, a rustle in a silent room,
a phone that was picked up, and one that was picked up and stopped each left one to three doubts, and so no export. The room track makes that likely, since it takes the loudest microphone.

| Option | Result |
|---|---|
| Lift the doubt once the phone shares sound again | Not built. A phone that is picked up and stopped never does. |
| Withhold only what the speaker net may take for speech | Not enough. The net hears the room's own talker through a rustle that hides them from GCC-PHAT, and a real host still had a doubt. |
| **That, unless its harmonics match another phone's at that time** | Chosen. The phone is left out for any such second, as before. |
| In place of harmonics, the likeness of voices, or coherence in the other phone's loud cells | In one pair of rooms they parted the two cases about as well. But another room may have a like voice. |

`python -m benchmarks.lone_sound` counts lively seconds by the net's log odds, with recorded voices and noises:

| | Seconds | Over -4 | Over -3 | **Over -2** | Over -1 | Over 0 |
|---|--:|--:|--:|--:|--:|--:|
| With at least 0.3 s of a turn | 301 | 301 | 300 | **299** | 296 | 293 |
| Handling, paper, breath, drinking, knocks, mice and keys | 843 | 16 | 8 | **4** | 3 | 0 |

It also handles one of two phones during talk, with noise up to 25 dB over the speech, or up to 15 dB in another room:

| The phone is | Lone seconds that pass for speech | Withheld, by their harmonics |
|---|--:|--:|
| In the room | 118 | 38 |
| In another | 266 | 257 |

So a phone that is rubbed hard during talk can still leave a doubt, and about 4% of another room's first seconds stay served. Both limits were chosen on sounds like these, and no real phone was heard.

A phone that alone was out of reach for some seconds was also doubted whenever another phone rustled, since its party then lacked one. A party that has half of the phones, served live, is now proof enough.

## A delay that all share

Listening cannot show it ([G10](bugs/G10-missed-card-delays.md) has the proof), and phones play no chirp. So a frame has `date_unproved` unless an operator gave its microphone's delay.
Marking such frames degraded would have thrown their gain away for nothing. Four rooms of twelve phones, with LibriSpeech, on virtual time:

| | Gain | Degraded | Late | Broken promises |
|---|--:|--:|--:|--:|
| Before | 10.96 dB | 1.31% | 0.18% | 0 |
| After | 11.03 dB | 1.32% | 0.20% | 0 |

One room of five phones, from `tests/bridge/test_shared_delay.py`:

| The phones' delay | Given | Gain | True delay, median | Degraded |
|---|---|--:|--:|--:|
| 25 ms | Yes | 9.5 dB | 190 ms | 2% |
| 80 ms | No, so all frames are marked | 8.6 dB | 247 ms | 6% |
| 80 ms | Yes | -3.5 dB | 224 ms | 100% |

So a delay of 80 ms should be given only where the deadline matters more than the gain: with the packets' own 55 ms, no head has time to filter.

Beside other nodes, the smaller side is left out of the tracker as well as the groups. Groups for each side would give each talker two streams. A room of prompt phones and nodes therefore loses one side, until `--phone-delay-ms` is given. The alarm `microphones_unused` says so.

## Limits

- Live clients hear a phone for up to 2 s after it has left. If the gateway fails in that time, those frames stay served, since its successor does not know them.
- If the second for which a phone is left out passes for noise or for the room's speech, nothing is withheld. Then that second stays served, with about 0.3 s that follow it.
- If all phones leave together, nothing shows it.
- A new bridge cannot date a phone that shares no sound with any other, so that phone's backlog is lost.
- A stream that used a doubted phone is withheld for that second, though other phones may have had the true sound.
