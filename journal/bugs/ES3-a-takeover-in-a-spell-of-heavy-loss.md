# ES3: In a spell of heavy loss a twin may replace a leader that is no worse

State: open

Found by: [the explorer](../who-leads.md#the-explorer), with `--twins` and seed 412112 at 6c43d320. 8fe20517 does the same.

**How it showed.** The radio lost a third of all datagrams, in bursts of 200 ms. A twin that had just booted took over from a leader of 0.9 s, as `cut off`. The streams got new ids, and the checker found nothing else wrong.
With that loss for 5 s and no other fault, two of four scripted rooms moved.

**Cause,** from reading the judge and not from a trace. A leader is cut off after 0.25 s out of touch, or three times the twin's own longest recent deafness. Such a radio often has bursts of that length,
and the twin bears with one only if it has lately had one itself.

**Left to try.** Lengthen that wait by the loss that the twin sees in the nodes' datagrams. It would meet a leader's real loss of its radio later on such air, so both must be measured.

**Test.** `tests/gateway/test_open_bugs_of_twins.py::test_loss_that_strikes_both_gateways_alike_moves_no_room` is an expected failure.
