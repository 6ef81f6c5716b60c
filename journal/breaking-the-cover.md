*Current.*

# What a tester did to the cover of stalls, the looks and the late marks

It had half an hour, on cores that a run of all tests shared. So the real runs judge promises, and not gain or lateness.

## The late marks
**An output was chopped for minutes once its way had grown longer:** [BS1](bugs/BS1-a-longer-way-chopped-an-output.md), now fixed. The mixer is the only reader of the client's mark. Captions never look at it.

No run marked a punctual frame (`labels_late`). The rest is by reading:

- History and a resumed read come marked, and the client's marker learns nothing from those.
- A client's date may be wrong or step. That adds at most a quarter of the time for which a frame was held up.
- **Not tried:** both markers use the steady clock that NTP slews, and allow for 200 and 1,000 ppm. A gateway's clock follows by at most 100. So if the proxy's or a client's machine slews forward by over 0.1 s at once, punctual frames would be marked for minutes.

## Stalled rooms
Each node and gateway stood still for a fifth of the time, as in [covering-stalls.md](covering-stalls.md). The rooms had 8 to 24 nodes, `voices/`, and 40 to 50 s.
**No saved frame was lost, or differed in the archive, and nothing crashed.** The real rooms had two heads only for part of the time. The virtual ones kept them.

| As real processes | What was broken | At 8fe20517 |
|---|---|---|
| A standby; the leader killed at 3 s, as streams open, and at 22 s; a head killed | 2 misses. Two takeovers after a silence of 0.11 s | Nothing; 95% degraded |
| Wi-Fi, and its only gateway killed | Nothing | |
| One talker, whose head is killed, and the next paused | Nothing | |
| Eight phones | 4 misses. 28 frames left at 250 to 259 ms and were not degraded, 4 jumped by 16 ms, and 2 were `lost` | Nothing; 99% degraded |
| The same again | 52 misses | |
| A jam of 14 s as streams open, and the leader killed in it | Takeovers with no fault, and `saved_late`. Frames came over a minute late | |
| The same again, beside 8fe20517 | Nothing | Takeovers with no fault |

The phones' late and jumping frames began at one moment, which looks like a slip ([KN37](../docs/known-issues.md#phones)). That was not traced, and neither was the first jam, in which even the client was over a second behind.

| On virtual time: 8fe20517, new | Gain, dB | Late, % | Misses |
|---|--:|--:|--:|
| The standby, with stalls | 2.7, 7.7 | 5.0, 2.5 | 0, 3 |
| The jam, with stalls | -2.5, -0.5 | 28.5, 12.9 | 0, 12 |
| Another draw of it | -1.0, 0.6 | 21.9, 15.8 | 0, 0 |
| The jam, calm | -1.4, -0.2 | 35.4, 31.3 | 1, 1 |
| Phones, calm | 10.9, 11.1 | 0, 0 | 0, 0 |

**Stalled rooms miss more often than they did,** as that page says. The bursts that were looked at had the cause `identity`, in one young stream. Fewer frames are degraded now, so more are judged.

## A full machine
Thirty busy loops ran for 20 s on a room's five cores. It shed to the small step within about 2 s. It saved every frame, and its median delay was 150 ms again as the loops ended.
One stream that was born meanwhile had 49 misses in 5 s. The room did not climb back in the minute that was left, but other programs used those cores too.
In a second run the loops took 12 s. It shed as quickly, was back on the full step about 50 s after them, and kept every promise.

## Two tests that were at risk
- **KD4's expected failure** first showed in its twentieth room, and in 2 of 24. So it took five minutes, and one change of timing in eleven would have left all 28 rooms whole. Each room now stops once its talker has a stream, in about 3 s and not 15, and there are 98.
- **`test_a_stall_puts_no_sound_on_the_nodes_disks`** has room again. Its three rooms lag by 72, 61 and 73 slots of 94, and three other seeds by 73, 89 and 63. The fetcher still waits out its slack, and was left alone.

## Not tried
`micmesh host` with many nodes on few cores; real browsers; a room with no head for longer than a takeover; more than one room.
