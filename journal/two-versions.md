*Current.*

# Two versions in one room

## The problem

Each dated seal covers the protocol's version, so that no station misreads another's order. So a room had to be upgraded all at once, between meetings. Tolerance can only be built into the older of two versions, and protocol 4 was not yet released.

## Options

| Option | Why, or why not |
|---|---|
| The newer speaks the old version until all are new, and then the room switches | Not built. It allows any change. But every station needs two encoders and a shared view of the room, and a spare node from a drawer must switch the room back in a meeting. |
| The version in the header, in plain | Not built. It would save a failed decryption, but the header has no free bit, and a byte more shifts every room's air. |
| **Each speaks its own, and tries the seal of both neighbours** | Chosen. It has no state and costs no air. Changes must keep to [some rules](../docs/internals/versions.md), and one that cannot skips a number. |

The roofline is no cost while a room has one version, and that is met: the native short cut opens those datagrams as before. A neighbour's datagram goes through Python, after two or three failed decryptions. That was not timed.

## What was not obvious

A gateway's stamp covers the encoding of an announcement or a record, and nodes hand those back after decoding them. An older node drops a field that it does not know, and a stamp over that field would then fail: a successor would take every such answer for a forgery.
So a new field must stay outside the stamp, and `tests/trust/test_adjacent_versions.py` pins today's stamps. Nothing checks the other rules but review.

## Figures

On virtual time, six nodes and both gateways are restarted in turn as a version that has a longer frame and a new kind of message. No frame is late, and all are saved. That is a test.

`benchmarks/rolling_upgrade.py` replaces three archive servers, two proxies, two gateways and the nodes as real processes, by a copy of the package with protocol 5. It ran three times, on a busy machine. **That no frame is late was not shown.**

| Run | Late, of about 320 frames in each turn | Promises |
|---|---|---|
| Six cores, six nodes | 10 with nothing replaced. 0 to 12 in twelve turns, 2 of them at the handover, and 91 in the twin's. | None broken |
| Two cores, five nodes | None in the first seven turns, then 94 in the twin's, and 1 to 173 | 32 frames were lost while the starved nodes' sound slipped, so the export had a gap |
| The same, beside other work | Starved throughout, and stopped at its time limit before it printed | Not judged |

In the first two, the room raised `processors_short` 8 and 3.5 s after its twin was replaced, and those frames were late then. Whether the replacement caused that was not found. The script should be run on quiet cores, and with a copy that has no changes.
