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

## The second round

Real runs showed that "on the air before it goes to a client" was false whenever the gateway was starved or jammed: it gathered frames for the keepers, and let them leave meanwhile. Stubbed rooms are never starved, so they had hidden that.

The first option was then built too. `benchmarks/second_copy.py` wipes the gateway in 24 stubbed rooms for each column, and counts the frames that are gone:

| | 5% loss | 30% loss | A jam | A jam, no archive | Median delay, ms | Pauses that sent a filtered frame late |
|---|--:|--:|--:|--:|--:|--:|
| 92963b18 | 0 | 6 | 0 | 24 | 164 | |
| Each frame is on the air first | 0 | 14 | 0 | 19 | 165 | |
| And waits for an answer until 216 ms | 0 | 7 | 0 | 22 | 176 | 10 of 30 |
| What was kept | 0 | 0 | 0 | 11 | 164 | 0 of 30 |

The first three rows' losses differ by no more than chance. So the wait bought nothing that could be measured, and broke the brief's deadline in a third of all pauses.

What was kept:

- No frame leaves before it is on the air.
- A degraded frame waits for a keeper's answer until it is 216 ms old. One that is late already waits without limit, unless the keepers refuse all writes.
- A frame that no keeper has answered is sent again after 20 ms, whole, while it can still be on time. It goes to the archive after a slot, and in a jam at once.

A filtered frame could wait for the journal's sync alone, and be made again if the gateway stalled. That was not built: a journal that is rolled back to between the two versions would give the frame two contents.

## The cost

`lively` for 45 s as real processes, on 32 quiet cores of an AMD EPYC, three times each in turn, by `benchmarks/saving_times.py`. The new code has all of this round's fixes up to then.

| | 7da82d50 | New |
|---|---|---|
| Median delay, ms | 173, 173, 171 | 173, 172, 171 |
| Delay at 99%, ms | 216, 216, 226 | 233, 215, 226 |
| Median from a frame to its `saved`, ms | 436, 430, 433 | 471, 467, 471 |
| The same at 99%, ms | 828, 756, 871 | 821, 801, 866 |
