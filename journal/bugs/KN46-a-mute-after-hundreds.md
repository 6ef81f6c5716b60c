# KN46: A mute costs more with each earlier one of its meeting

State: open

Found by: a reader of the journal and the documents

**What was measured.** On virtual time and a busy machine, a mute took 11 ms of processor time as a meeting's first, 17 as its 10th, 187 as its 100th, 259 as its 250th and 785 as its 500th. The run did not reach 1,000.
That counts the proxy, the gateway and the stand-ins together, up to the answer. At the 80th, nearly half was the gateway working out every take's verdict anew.

**Why it stays.** Every one of those mutes was carried out, and the count begins again with each meeting. [The cost of orders](../cost-of-orders.md) has what has been done about it.
