# PH3: A new talker is taken for a phone's slip

State: fixed

Found by: a tester of phones and files, at 7da82d50

**How it showed.** 20 to 36 s after an outage, a healthy phone was left out as wrongly numbered.

**Cause.** `SlipFinder` can take a talker's first turn for a slip of 2 to 20 ms. Its templates then held each talker at another offset, so every turn was another slip, and the third got the phone left out. It needs no outage.

**Fix.** A device's templates are forgotten when it is mended. In 24 runs of four phones on virtual time, false steps fell from 44 to 20. No phone had more than two, where some had five or more.

**The first false slip** stayed, since a new talker's direct sound matches the last one's at another lag. The bridge's search now compares only echoes.
These are sixteen dry rooms of four microphones and 40 s, each also with a true slip of 4 ms. A room counts as missed once it has had a false slip.

| Rule | Rooms with a false slip | True slips found |
|---|--:|--:|
| As it was | 11 | 6 |
| The best of five higher thresholds | 9 | 7 |
| The other pairs' peaks must be in step | 10 | 7 |
| Chance measured near each lag | 5 | 13 |
| Only echoes | 0 | 15 |

**Cost.** The slow search misses a second slip in the same second. `micmesh separate` still uses all paths: the change was not tried there.

**Test.** `test_talkers_who_take_turns_are_no_slips`.
