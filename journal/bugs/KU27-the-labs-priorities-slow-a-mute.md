# KU27: The lab's priorities for a crowd make a mute slower

State: open

Found by: its developer

**How it showed.** With [those priorities](../crowded-machines.md) a mute took twice as long, and once over 10 s. Only the lab's launcher sets them.

**Cause.** A node that gives way to all else also hears a stop late.

**Left to try.** Exempt stops.

**Test.** None. It needs a crowd of real processes, and a real clock.
