*Current.*

# What the orders cost, in time and in lines

## Processor time

A mute took a quarter of a second in a meeting that had had 200. Each change made a new view of the meeting, in which every order to listen was held against every stop.
The gateway then placed all its spans again, and the giver all its orders.

`python -m benchmarks.orders` counts a proxy, a gateway and three servers in memory, for one order and the second after it. Nobody speaks between the mutes.
These are three alternating runs on a busy machine, in ms.

| Before the order | 519767ce | 1353e559 |
|---|--:|--:|
| One meeting | 5.8, 9.4, 9.4 | 5.5, 4.8, 7.1 |
| 1,100 meetings | 15, 19, 14 | 13, 12, 17 |
| 50 mutes in this meeting | 38, 54, 41 | 27, 12, 22 |
| 200 mutes | 274, 228, 232 | 59, 64, 72 |

A verdict takes 1.6 to 2.9 µs in all of those, before and after. Under a profiler, at 200 mutes, indexes that views share left 256,000 calls an order.
Leaving old spans, old floors and silent takes alone brought that to 99,000. The old code made 500,000 at only 100 mutes.

**An order's cost is not level.** The floor is the first row. It still grows by 0.3 ms a mute, since a meeting is one document: it is sent, decoded and merged whole, and written whole to four disks.
Sending only new facts would take away perhaps a third. It was not built, since a gateway that had just lost its disk would then hold part of a meeting.
Level cost needs a log of facts in place of documents, which is a new stored format. A year of meetings doubles the cost. Over half of that is each second's turn of
16 and 32 old meetings, which grows no further: `tests/proxy/test_years.py` holds 2,000 meetings to within 10% of 200.

## Lines

The aim was 2,250. They have 4,700, so **it is missed by more than before**: indexes, overwritten names and keyed requests added to the 4,480.

| Part | Lines | Why it stays |
|---|--:|---|
| The facts (`facts`, `takes`, `spans`) | 428 | Nineteen kinds, all in the stored format |
| Merge and views (`ledger`, `meeting`, `talkers`) | 544 | The model had no ages that drift, no families of clocks and no talkers |
| The verdict (`verdict`, `doubts`, `retention`) | 458 | Nine kinds of verdict, and settling |
| Giving and placing (`giver`, `recorder`) | 590 | [One rule for crossed orders](crossed-orders.md) saved five lines |
| Copies: to gateways, on the servers, on a disk | 454 | Three media: an exchange, compare and swap, and SQLite |
| The proxy's I/O (`custodian`, `liaison`) | 580 | Each wait has an end and an alarm |
| The proxy's room, notes, tokens, view and search | 940 | Features that the model left out |
| The gateway's announcer, door and calendar, and the archive's expiry | 703 | Needed under any design of the orders |

No function in `orders/` or `proxy/meetings/` is unused. The least that would halve this is to drop features: a talker's erasure, the room's retention, or a second proxy.
