# KU2: What an erased talker had said since stayed served when a remark that was linked to them was erased

State: fixed

Found by: the check of the promises (P63, seed 863101), and traced by a tester of access.

**How it showed.** 88 to 98% of that later speech was served, with no doubt.

**Cause.** The search left out every plan id that any erasure of the meeting named, however long before.

**Fix.** `erasing.new_suspects` leaves a plan id out only for an erasure that reaches as far as this one. Links that are known at the order are in its preview, and are withheld with it.

**Test.** `tests/proxy/test_what_an_erasure_names.py`, with the link before and after the order.
