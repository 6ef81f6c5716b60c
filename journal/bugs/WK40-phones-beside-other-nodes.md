# WK40: Phones are not kept in step with other machines' nodes

State: partly fixed

Found by: reading the manual, at 7da82d50

**How it showed.** One simulated room of 40 s had six prompt nodes and six phones.

| The promptest phone's delay | Gain | Wrong talker | Streams for five talkers | Breaches |
|---|--:|--:|--:|--:|
| 10 ms or a little more | 6.7 dB | 0% | 6 | 1 |
| 50 ms more | -4.7 dB | 25% | 29 | 524 |

The gain of the second is misjudged too, since its frames are misdated.

**Cause.** The bridge takes the promptest phone to have no delay, and never hears the other nodes. It is the cause of KN37.

**Fix.** Until `--phone-delay-ms` is given, phones share neither the tracker nor a group with other nodes: only the side with more microphones is used. [The decision](../unproved-sound.md) says why.

**Cost.** The smaller side is unused, even if the phones are prompt. A change of side makes streams jump or begin anew.

**What is left.** Nothing measures the delay, so that both could be used with no option. The fix to try is to let the survey of cards find one delay for all bridged nodes against the rest. As it is, it allows for at most 20 ms of earliness, and takes a few newcomers to prove nothing.
That has not been built.

**Test.** `tests/phones/test_unproved.py`. And `tests/bridge/test_shared_delay.py`, as a strict expected failure.
