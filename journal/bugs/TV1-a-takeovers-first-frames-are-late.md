# TV1: In a large room, a takeover's first frames are late

State: partly fixed

Also: VE2, KU14, WD14

Found by: a run of the whole venue, and a tester of takeovers

**How it showed.** With eight streams, each stream's first frame was late at 9 of 12 freezes of the leader. In a room of 60 on quiet cores, 8 to 60 frames were late at each of six. None of a venue's 30 takeovers was on time.
In the check of the promises, a twin was late at 7 of 18 lone faults, by up to 4.5 s, with no shortage of processor time (KU14). Those were not traced. [TV2](TV2-a-hiccup-delays-the-next-takeover.md) and [PR5](PR5-a-resume-waits-for-the-archive.md) may be behind some.

**Cause.** The twin waits until a frame is 200 ms old. Its own loop then takes 13 ms to lead, 5 to say so, and 26 to answer a resume of eight streams. In a room of 60 all that takes about 100 ms.

**Fix.** The twin says its term before the first step, and then leaves its event loop to the resumes. Its roll call begins 45 ms before the verdict.
It no longer has every node write its sound to disk, which made a second wave of late frames.
On four crowded cores, 10 of 21 freezes in a room of 60 made no frame late, against none before. The median was 8 late frames, against 23. [twin-cost.md](../twin-cost.md) has every run.

**What is left.** The aim was 16 of 20 on quiet cores, and never over 16 frames. No quiet cores were to be had. A freeze just before the leader publishes still leaves too little time, and some frames are late as the frozen leader starts afresh on the same cores.

**Test.** `tests/gateway/test_takeover_work.py` holds the order of the work, and what the nodes are spared. What is left has none, since virtual time charges nothing for work.
