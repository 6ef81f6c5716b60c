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

Much of the rest of that doubling was the benchmark's own: its servers went through every document for each listing.

## A year of meetings

Thirty rooms have 33,000 meetings a year. [docs/figures.md](../docs/figures.md) has the present figures. `py-spy` showed where the time went.

| What grew | Cause | Change | Before | After |
|---|---|---|--:|--:|
| A deletion through a new proxy | It wrote each document whose ages were behind to each server, with a sync for each | Ages are written only in turn | 98 and 108 s | 1.4 s |
| A new reader's first page | 2,200 requests, and a search of all of them for the next | 256 parts to a request | 3.2 to 5 s | 0.6 s |
| Saving after a kill | Both of those | Both | 35 s | 15 s |
| A search | A view of every meeting | An index of their words | 1.8 to 3.4 s | 0.08 s |
| A proxy's start | Indexes for each kind of fact in each document, and the collector | No indexes for up to six facts; no collection while loading | 21 s, 641 MB | 9.3 s, 462 MB |

The changes were measured together. **A start is still not level.** A proxy takes 180 µs and 7 kB to load a meeting, of which the decoded facts alone are 2.9 kB.
It then compares each with three servers' labels. Every holder has every order, since a verdict on one take can depend on any other meeting's opening.

Keeping old documents packed was weighed and not built. Six passes at a start ask something of each meeting: is it saved, swept, in doubt, expired, on this server,
and what are its words. Each answer would have to be stored, and a stale one would leave erased sound on a disk. A wiped proxy would fetch everything all the same.
A second proxy hides a start altogether.

A later run with 11,000 meetings took 160 µs for each: 2 to read it, 20 to decode it, 24 in the collector, and the rest spread over merging, unsealing and indexing. So any start that decodes every meeting
costs a year at least 0.7 s, and tuning cannot make it level. Only loading old meetings after the proxy has begun to serve could. Meanwhile every search and every reader would have to wait, or be wrong. That was not built.

## Lines

The aim was 2,250. They have about 4,900, so **it is missed by more than before**: indexes, overwritten names, keyed requests, crossed orders and changes of retention added to the 4,480.

| Part | Lines | Why it stays |
|---|--:|---|
| The facts (`facts`, `takes`, `spans`) | 428 | Nineteen kinds, all in the stored format |
| Merge and views (`ledger`, `meeting`, `talkers`) | 570 | The model had no ages that drift, no families of clocks and no talkers |
| The verdict (`verdict`, `doubts`, `retention`) | 491 | Nine kinds of verdict, and settling |
| Giving and placing (`giver`, `recorder`) | 623 | [One rule for crossed orders](crossed-orders.md) saved five lines |
| Copies: to gateways, on the servers, on a disk | 482 | Three media: an exchange, compare and swap, and SQLite |
| The proxy's I/O (`custodian`, `liaison`) | 592 | Each wait has an end and an alarm |
| The proxy's room, notes, tokens, view and search | 1,028 | Features that the model left out |
| The gateway's announcer, door and calendar, and the archive's expiry | 718 | Needed under any design of the orders |

No function in `orders/` or `proxy/meetings/` is unused. The least that would halve this is to drop features: a talker's erasure, the room's retention, or a second proxy.
Nor can a rule go: [a drawn story fails](life.md#episodes) without any one of the 29.
