*Current.*

# Breaking the erasures

A tester who wrote none of it spent half an hour on [what an erasure names](what-an-erasure-names.md), and on holding the archive against the ledger ([OT5](bugs/OT5-a-lost-meeting-was-called-whole.md)). The venues were real processes, with six nodes.

## What broke

- [BE1](bugs/BE1-a-repeated-keep-was-confirmed.md): a Keep and an Erase were still both confirmed, since the library repeats the Keep at the next proxy. After the fix, none of six crossings confirmed both.
- No test of crossing verdicts failed if an Erase skipped its last look at the facts. One does now.

## What held

| Tried | Result |
|---|---|
| The scripts of RC2, RC3 and OT1. The first two now ask for the room track, and check that it is there before the order. | Three passes each. A fourth run of RC2, on starved cores, failed in its set-up at the close. |
| RC2's test on 0.5.0 | Both cases fail, at the whisper that stays in the track. |
| Three orders in a meeting with a mute, two people at once and a nameless remark | The frames that left the archive were just those listed. The room track was as previewed, within 0.1 s. |
| 40 drawn meetings on virtual time, each with three orders and a drawn verdict on every doubt | No order or verdict took other frames, and no stream of an erased talker was served. |
| `verify` after dead nodes, power cuts of the room, a close or a mute with no gateway, a split, an outage of the Wi-Fi, an erasure, and a retention that was set and lifted | 0 each time |
| `verify` after a gateway booted with its date 10 minutes ahead or behind, and 15 with the archive away | 0. The room's clock leapt only forward. |
| `verify` of what 0.5.0 stored through dead nodes, a power cut and an outage of the Wi-Fi | 0 |
| `verify` of a meeting that was held with every node off | 1, as not yet saved, and 0 once they were back |

## Leads from reading, not run

- A doubt takes its talker's name for good, so erasing a linked remark does too. No preview says so.
- If an order names one run of a talker who spoke across a mute, the track of a line that staff gave away may go, though the preview leaves those seconds out.
- A new page that fails over to a proxy of 0.5.0 cannot read its preview, and so erases nothing.

The pages in a browser, an object store, phones and a room's clock that leaps back were not tried.
