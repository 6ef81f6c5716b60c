*Current.*

# Which frames wait for a second copy

## The problem

A frame that a client has had can go with its gateway's disk ([X57](bugs/X57-live-frames-with-no-copy.md)). It was never `saved`, and its sound is fetched again, but history has a gap.

## The options

**Every frame waits for a keeper, until its deadline.** This was not built. A keeper needs the frame's final record, `degraded` included. A gateway that is paused during the wait would then first send a filtered frame past 250 ms, or give it two contents.
The wait would be a third of each slot or more, so most pauses would break one of the brief's promises, to keep one that the brief does not make.

**Only a late frame waits.** It is degraded already, so waiting costs it only time. It leaves once a keeper or the archive has it. After a wait of 1 s in vain, none waits until that frame has its copy, so full disks do not stop live sound.
A filtered frame behind it gets no record until its turn. Every frame also goes on the air before it goes to a client, where it went a step later.

Frames that a client had and the archive never got, in eight stubbed rooms each, of 8 nodes and 3 talkers with 5% loss:

| The gateway is wiped | At 7da82d50 | With that rule |
|---|--:|--:|
| In a jam of 250 kbps | 0 | 0 |
| In that jam, with the archive away | 25 | 8 |
| 0.1 s after the nodes stopped hearing it, just after a takeover | 48 | 33 |

So it helps, and does not close the bug.
