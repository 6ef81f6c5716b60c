# PH3: A new talker is taken for a phone's slip

State: partly fixed

Found by: a tester of phones and files, at 7da82d50

**How it showed.** 20 to 36 s after an outage, a healthy phone was left out as wrongly numbered.

**Cause.** `SlipFinder` can take a talker's first turn for a slip of 2 to 20 ms. Its templates then held each talker at another offset, so every turn was another slip, and the third got the phone left out. It needs no outage.

**Fix.** A device's templates are forgotten when it is mended. In 24 runs of four phones on virtual time, false steps fell from 44 to 20. No phone had more than two, where some had five or more.

**What is left.** The first false slip. It moves the phone, and leaves a short gap. Times of arrival cannot refute it, since a browser that follows its loudspeaker's clock slips without any change in them.

**Cost.** The slow search misses a second slip in the same second.

**Test.** `test_talkers_who_take_turns_are_no_slips`, with a strict expected failure for the first slip.
