*Current.*

# Orders that cross

## The problem

Most of what [a tester found](breaking-the-orders.md) was in how a proxy reviews orders that it gave while it was behind. Each mend added a case to `orders/giver.py`.
It compared ages in two places, stopped other meetings in two, gave an order again from two, and kept a set of all known orders with each of the last nine.

## The rule

A person's order overrules all that surely came before it: what its proxy then knew, and what is older by the ages. `Giver._overrules` alone says so.

| If an order | Then |
|---|---|
| overrules another meeting's order to listen, and nothing that had ended that | That meeting is stopped and withheld, from the same moment. |
| is to listen, and overrules all that it missed | It is given again. |
| is to listen, and does not | It switches nothing on. After 3 s the room goes on as it was. |

The ledger notes when it learnt of each order, so "what it missed" is a range, and no set is kept.
The other option was a stop for the whole room, as a new kind of fact that the verdict applies. It was not built: it changes the stored format, and a giver would still have to place it.

## What was measured

`tests/orders/test_crossed.py` draws up to 22 steps at two proxies: orders, cut cables and restarts. The same 1,500 seeds:

| In the end | The cases (4cb957c6) | The rule's first draft |
|---|--:|--:|
| The room listens, though the last order was a stop | 0 of 898 | 1 of 898 |
| It is silent, though the last order was to listen | 25 of 602 | 24 of 602 |

The draft had three holes. All are mended, but only 100 of those seeds were played again.

| Hole | Found by |
|---|---|
| An older stop that had only crossed an order to listen counted as its end. | Seed 1322 |
| A later order used up the stop that an earlier one owed, once ages rose. | A scripted story |
| A proxy undid a mute that it had itself presumed. | `tests/proxy/test_destroying.py` |

**The file did not shrink.** It had 322 lines, and had 317 with the rule. Dating a close and keyed requests have since made that 327. Half of it gives orders, places them and follows their ages.
Two cases are left: a stop that is recalled after a restart has no exact age, and dates may speak for a meeting that ended long ago.
