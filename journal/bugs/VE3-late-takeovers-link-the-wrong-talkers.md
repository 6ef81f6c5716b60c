# VE3: In a venue with late rooms and takeovers, links name the wrong talker

State: open

Found by: a run of the whole venue

**How it showed.** In 30 rooms, 35 links named the wrong talker, 39 changes of stream had no link, and 240 people were listed as 290. Four rooms had 249 of the 300 breaches. One talker was 22 dB below their best microphone. It is one run.

**Cause.** Not traced. [KN28](KN28-a-takeover-joined-two-people.md) and [DB2](DB2-a-jam-filled-resting-streams.md) would give this.

**Left to try.** Mend those two, and run the venue again.

**Test.** None. Nothing is known that brings it about every time.
