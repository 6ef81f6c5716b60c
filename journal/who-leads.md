*Current.*

# Who leads when gateways stall

## The problem

A twin's patience came from its leader's stalls: four times the longest, and three times that in a starved room. So the worse a leader was, the safer was its place
([TV4](bugs/TV4-a-late-leader-keeps-the-room.md)). A real failure after a hiccup was met late, or not by the twin at all ([TV2](bugs/TV2-a-hiccup-delays-the-next-takeover.md)).
But that patience was also all that kept two like machines from changing places. Four rules set the wait, in three files.

## The rule

`twin/stalls.py` is one record, kept once for each gateway. `Form` in `twin/judge.py` sums the two up, and pure functions of it give every wait.

- **The wait is counted back from the deadline:** a frame's 250 ms, less 50 for the takeover. The roll call begins 45 ms before that, since 60 real nodes take 29 to 37 ms to answer, and not the 10 that were allowed.
- **Only the twin's own stalls lengthen it.** It is 30 ms, and the twin's jitter, and the sum of its last minute's stalls beyond 25 ms each. Those of the last 5 s count four times. It is never over 375 ms.
- **A leader that loses 15% of its time, and three times the twin's share besides, gets only the 30 ms,** whether or not a frame is due.
- **A deposed leader is told its stalls.** For a minute it bears with one as long, and it does not call its successor worse. If it still stalls as a twin, it waits the longest.
- **A leader is cut off only by time in which it ran,** and the twin's own stalls are added to that wait too.
