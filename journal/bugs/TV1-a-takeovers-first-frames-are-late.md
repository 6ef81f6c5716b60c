# TV1: In a large room, a takeover's first frames are late

State: open

Also: VE2, KU14, WD14

Found by: a run of the whole venue, and a tester of takeovers

**How it showed.** With eight streams, each stream's first frame was late at 9 of 12 freezes of the leader. In a room of 60 on quiet cores, 8 to 60 frames were late at each of six. None of a venue's 30 takeovers was on time.
In the check of the promises, a twin was late at 7 of 18 lone faults, by up to 4.5 s, with no shortage of processor time (KU14). Those were not traced. [TV2](TV2-a-hiccup-delays-the-next-takeover.md) and [PR5](PR5-a-resume-waits-for-the-archive.md) may be behind some.

**Cause.** The twin waits until a frame is 200 ms old. Its own loop then takes 13 ms to lead, 5 to say so, and 26 to answer a resume of eight streams. In a room of 60 all that takes about 100 ms.

**Left to try.** Count back from the deadline. A prototype that decided at 150 ms made no first frame late in six freezes of 16 nodes, and takes over at more short stalls. Say the term before the first step, and serve the resumes before any work for the archive.

**Test.** None. The time goes into the twin's own work, for which virtual time charges nothing.
