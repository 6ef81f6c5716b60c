# ST7: A run on virtual time recorded `saved` out of order

State: fixed

Found by: `python -m audit --seed 910001 --aimed --virtual`.

**How it showed.** With other speech than that seed first had, three of the five rooms had `saved_out_of_order`, 13 times in all. Each was of a dead gateway's frame, and the `saved` that it had passed over came 0.01 to 0.49 s later.

**Cause.** It was the lab's, and no real client met it. A gateway saves what it rescues in any order, and the live API puts those `saved` in turn. Virtual time has no live API, and the client that imitates it left that out.
To make sure, 66 stubbed rooms were played under random faults with the imitation and five readers of the real feed side by side. Eleven had it in the imitation, and none in any real reader.

**Fix.** A virtual run's client holds such a `saved` while an earlier frame lacks one, for as long as the gateway knows of inherited frames that are unsaved. The `saved` of a gateway's own frames are recorded as they come, so the audit still judges those.
The same five rooms then had no `saved_out_of_order`. They still had 24 misses of 1 dB, against 41, and the five breaches that [G3](G3-A13-clocks-kept-their-errors.md#a-longer-wait) tells of.

**Test.** `tests/lab/test_virtual_client.py`.

**Cost.** None to the product.
