# KN46: A mute costs more with each earlier one of its meeting

State: open

Found by: a reader of the journal and the documents

**What was measured.** On virtual time and a busy machine, a mute took 11 ms of processor time as a meeting's first, 17 as its 10th, 187 as its 100th, 259 as its 250th and 785 as its 500th. The run did not reach 1,000.
That counts the proxy, the gateway and the stand-ins together, up to the answer. At the 80th, nearly half was the gateway working out every take's verdict anew.

Most of that comes after the nodes have been told. Up to the gateway's first datagram, the 1st, 10th and 100th took 5, 7 and 17 ms, where the answer took 16, 20 and 73.

**An attempt, which failed.** In a prototype with only the two ledgers, the stop was sent alone, and not with its meeting's document, and the gateway placed nothing before it obeyed. These are medians of five, in ms:

| Mute | Today | The stop alone |
|---|--:|--:|
| 1st to 10th | 0.9 | 0.3 |
| 101st to 110th | 6.9 | 1.9 |
| 501st to 510th | 38 | 15 |

It still grows as before, since each new order makes both holders sort the meeting's whole history. So it was not kept. A history that is extended in place was not tried.

**Why it stays.** Every one of those mutes was carried out, and the count begins again with each meeting. [The cost of orders](../cost-of-orders.md) has what has been done about it.

**Test.** `tests/orders/test_many_orders.py::test_a_mute_waits_for_no_work_that_grows_with_the_earlier_ones` counts calls, and is an expected failure.
