# KU12: A gateway's failure leaves another room's talk served

State: open

Found by: a reader of the known bugs

**How it showed.** By reading. A phone that is carried out is live for about 2 s, and those frames are then put in doubt ([ED2](ED2-a-phone-was-carried-out.md)). If the gateway fails in those 2 s, they stay served for good.

**Cause.** Only that gateway's memory knows which frames came from the phone (`gateway/unproved.py`).

**Left to try.** Make a phone's doubt a fact about a node and a span, which readers apply to any frame that names the node.

**Test.** `tests/gateway/test_open_bugs_of_the_record.py::test_a_stray_phones_frames_are_withheld_though_their_gateway_has_failed` is an expected failure.
