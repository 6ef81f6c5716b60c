*Current. One bug was found and fixed. The host was busy throughout, so the figures of real processes are of starved rooms.*

# Breaking the ceiling on the air

A tester had half an hour with [the meter](air-ceiling.md) and the kernels of [resting streams](resting-streams.md). Each case ran once, with development voices.

## What broke
[AM1](bugs/AM1-a-full-room-never-caught-up.md): repairs waited for as long as the air was full, and in a room of 180 nodes it always is. After an outage no frame came again.

Two other mends were thought of, and not built. Asking for level 4 would stop the sketches of such a room for good. A level that rises with the wait does nothing once it is at 3.

With the fix, seven stubbed rooms of 60 nodes whose live traffic lay about the limit were cut off for 1.5 or 6 s. All caught up, the slowest in 9 s.

## What held

| Case | Result |
|---|---|
| Real processes: 60 nodes and 4 talkers at once. The gateway is cut off for 15 s, and later killed. | Every frame was saved, and the peak was 3,456 kbps. The room was starved for half the run, so it was 54% late and had 47 misses. |
| Real processes: gateways of this version, and six nodes of 0.5.0. The leader and a node are killed, and the meeting is closed. | 1,219 frames, each with its `saved`. The meeting stopped `saving`, and the field's judge found nothing. |
| The same with gateways of 0.5.0, and three nodes of each version | 1,236 frames, and the same. |
| Real processes: one of two nodes is dead for 18 s, and comes back with an empty disk | Every frame was saved, as soon as at 8fe20517. So too in four rooms on virtual time. |
| Real processes: 16 talkers, `--caution 0`, a dead and a clipping microphone, and three heads killed | No crash, and every frame saved. The largest node took 168 MB. |
| `micmesh separate`, with 56 ms of NaN, infinity or 3e38 in two of eight files | All its output is finite. |
| The three kernels, by reading | No overrun. Shapes and indices are checked before each loop, and the scratch arrays cover the padded lanes. |
| The cached public keys, by reading | Only the parsed key is kept, and no verdict. Whether a sender is on the roster is asked first, as before. `tests/gateway/test_revoked_nodes.py` passes. |

## Leads
- **A large room on a wide radio now stays at level 3,** where only the references send. At 8fe20517 the room of 180 nodes stayed at level 0, and offered 4,500 kbps. Its loss of gain was not measured.
- A meter that dips under 3,500 kbps every second or so gives repairs little air, and brings no level 4. That was the slowest of the seven rooms.
- Given NaN, `_choice.c` and its twin choose differently, and the kernel's ledger stays finite more often. No way was found to give it one.
- In that trial of `separate`, one talker's second turn went to another's file. It does so with zeros in place of the NaN, and at 8fe20517. The mixture was of plain delays, and no room.
- The real room of two nodes had 7 misses, 4 s after the dead node came back, and none at 8fe20517. The four rooms on virtual time had none in either version.

## Not tried
A long run's memory. A revoked node as a real process. `benchmarks/rolling_upgrade.py`. A mixed room that is full: those above sent no `AirShortage`, which by reading 0.5.0 passes over.
