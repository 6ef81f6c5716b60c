*Current.*

# A full server is offered one segment at a time

**The problem.** One story with real servers took 730 to 1,390 s, where most take 60, and it alone set the length of CI. It is seed 6 with two proxies, in which one archive server is full for 150 s.
Its calls to the servers were counted by caller, with the servers in memory. Of 134,386, 107,180 came from mending: 80,977 reads, and 26,203 writes of which the full server refused nearly all.

That is the product's cost, and not the harness's. A page was mended by reading every segment that any server lacked, from both other servers, and only then offering them. A full server never finishes a sweep,
so both proxies and both gateways read all that it lacked of the erased time, again and again.

**The floor.** To learn that a server still refuses takes one write, and a page's listing takes six calls. So a try on a page needs nine, with the two reads of what is offered. A page of 40 segments took 126, and a look after it.

| Design | Calls in that story | Outcome |
|---|--:|---|
| Read all, and then offer all | 134,386 | Replaced |
| For any server, read a segment only when the one before was taken | 37,173 | It changes the order of calls in every repair. The races of the tiers then no longer showed one planted bug in the way that their test asks, in its 20 seeds. |
| **The same, only for a server that refused its last orders** | 37,173 | Chosen. With no full server, mending makes the calls that it made before. |
| A sweep that only erases, and refills nothing | | Not built. A gateway's survey would have gone on reading. |

The second design is the third without `seems_full`. That is only a hint: if it is wrong either way, the page is mended all the same.

With real servers the story then took 236 s, in one run of CI, whose 16 such stories took 616 s on four workers. The old times are from other runs, so the counts are the better measure.

**What must still hold.** Only a segment that most servers have under one label, with no frames that are gone, waits unread. If its copies turn out damaged, gone or unlike, the whole page is read.
After any write that may have been taken, the mender looks at the orders again, since a deletion may have overtaken it. `tests/archive/test_refilling.py` has each.

**The cost.** While a server is full, damage to the other two copies of what it lacks is found by the periodic scrub, as for any other segment, and no longer at once.

The change shifts every story that has a full server. One of them then met an older bug, [CV5](bugs/CV5-a-second-search-forgot-a-doubt.md).

## What is left

- Seed 4 with two proxies is now the longest, with 437 s in that run. Before the change it took 320 to 336 s in other runs, and 72,635 calls on real servers. It was not timed in pairs. All three are full for much of it. Each look then offers the orders again, and each refusal is followed by a listing, since a replica
  answers alike for "full" and for "somebody was quicker". Those listings were a quarter of the time.
- Gateways still make 7,800 reads in seed 6. What they are for was not followed up.

## The tests on virtual time have no hot spot

They take about 3.5 core-hours. Three stories and two stubbed rooms were sampled with py-spy. In the stories no function took over 5% by itself. The largest were writes to files, 11% together, which CI makes in memory.
In the rooms the largest was the stub microphone, at 4.5%. So nothing was changed but the order: the longest tests start first. That gain was not measured.

`test_the_explorer_catches_the_lack_of_the_epoch_rule` was the longest, since the seed that it tries first no longer showed its planted bug. At 6f29365c one seed of its hundred does, and all hundred take 315 s of processor time.
So any change that shifts seeded rooms can make it slow again, or fail it. The test after it plants the stale frames itself, and needs no luck.
