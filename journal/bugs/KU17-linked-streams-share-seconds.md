# KU17: Linked streams can share up to 5.6 s

State: open

Found by: the check of the promises (seeds 863100 and 863101)

**How it showed.** Six pairs of streams with plain links shared 1.2 to 5.6 s. Both rooms had lost their gateway while the archive was away, or just after.

**Cause.** Not traced singly. [A successor in doubt may repeat](A8-gaps-and-repeats-at-plain-links.md), since the past is fetched for each talker by guesses, as in [O312](O312-a-talker-found-again-after-a-jam.md).

**Left to try.** One queue fetches each node's slot once, as nobody's, and attribution labels it afterwards.

**Test.** None. Nothing is known that brings it about every time.
