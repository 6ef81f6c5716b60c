*Current.*

# Breaking the farewell

A tester had half an hour for [the shorter wait for microphones](absent-microphones.md#ending-the-wait), and for CS1, PU2, FD1 and AL1. The machine was overloaded, and each story was played once.

## On real processes

Six microphones, of which one is wired and carries only the lectern.

| Story | Result |
|---|---|
| The Wi-Fi fails for 62 s, and three people first speak then | 12 s of speech in no file, and `whole`: [ND11](bugs/ND11-a-desk-stood-in-for-the-floor.md) |
| The same at 8fe20517 | No speech lacking. The machine then stalled, and the meeting was not yet called saved. |
| The same with that rule taken out | No speech lacking, and `whole` |
| Five are stopped 0.5 s after an outage of 18 s, and start 15 s later | All speech is in a stream. The last 3 s before the farewell are the desk's in `room.flac`, and the export is `whole`. |
| A new talker's remark in an outage, just before five are stopped | It is in a stream, and not in `room.flac`. |
| Five are stopped, and start again while the Wi-Fi is down | The 18 s of speech until it is back are in no file, and the export is `whole`. So it is with a kill and no farewell, and at 8fe20517. A node that has booted records nothing until it hears a gateway, and the desk's sound hides the gap: [ND12](bugs/ND12-a-desk-hides-that-nobody-listened.md). |
| The first story in a hall of 24 by 16 m with no desk, and with a quieter desk | No verdict: the machine stalled, and the scripts got no export. |

## Only read

- **AL1.** A segment that no server has is found once, and the alarm was all that told of it. After an hour, a loss in the night had gone unseen without Prometheus. It now stands for four days. A restart of the gateway still ends it.
- **FD1.** Any frame of the other stream that is not `lost` counts as having the hole's sound, even a silent one. No story was found in which one stream of a talker is silent while another has their speech.
- **CS1 and PU2.** No way to break them was seen.

## Not tried

- A farewell, and then a restart while the gateway is dead.
- An erasure during the wait, an erasure or a mute in a jam, and nodes of ec6774fb beside new ones.
