*Current.* It follows [ci-lanes.md](ci-lanes.md).

# Tests that fail when the machine stalls

## The problem

With the lanes side by side, about one whole run in two had a chance failure on the real clock. At f19b7a90, with the phases in turn, three runs in three had passed.
The last failure was a mute that was answered "the gateway does not answer". The proxy waits 0.8 s for that answer.

| Guess | How it was tried | Result |
|---|---|---|
| The gateway syncs on its event loop | `strace` of its main thread through three mutes | No. That thread's only use of the disk was four lines of its log. |
| Some work holds its loop up | A profile at real-time priority, through an opening and two mutes | No step took over 0.1 s. An earlier trace, on crowded cores, had two gaps of 0.3 and 0.4 s, which this did not explain. |
| The room was starved | Twelve workers on eight cores, with stalls | The same message, in four tests of 71. |

So it was most likely starved: some fifteen processes had two cores' share, beside a lane that filled every core. The gateway also waits up to 0.4 s for its disk before it answers, which leaves only 0.4 s. CI's own failure left no log that could prove this.

## The roofline

A run cannot be shorter than its processor time over 32 cores. Virtual time needs over 200 core-minutes, and the real clock's lanes about 130, by their cgroups' count of part of them: 11 minutes in all.
But a test on the real clock mostly waits, and needs an idle core when it wakes. The whole rooms have about 60 minutes of waiting to deal out, and the others 90. With four and two cores for a test, that is 7.5 and 6 minutes.
With the install, the quick tests, the oldest libraries and virtual time, the estimate is 26 minutes. The aim of 18 is given up, since a run that fails costs more.
At 35955056 a run took 1,511 s: the install 64, the whole rooms 445, the rest of the real clock 287, the oldest libraries 59, `make test` 185 and virtual time 461. No test on the real clock failed. That is one run, which proves little.

## The design

- `.ci/run` gives each lane the machine in turn. Only the stories, the linters and one install run beside the real clock, and virtual time goes last.
- A client in a test of whole rooms repeats a 503, as the documents ask (`tests/patience.py`). That a stop is prompt is tested on virtual time.
- A proxy that has itself stood still asks its gateway again. It had blamed the gateway, which was a wrong answer.
- A host that is told to stop asks again whether its meeting is saved. One 503 had ended its wait. This was found by reading, after a gap that it may not explain.
- `python -m tests.stalls` freezes all of a run's processes now and then, by a cgroup. Signals would wake those that a test has stopped.

## What stalls found

Each run had eight cores, which it shared with one or two others, on a host that took 10 to 25% of their time. That is far harsher than CI.
A watcher on those cores saw no stall of the host's own over 0.2 s in 40 minutes.

| Tests | Stalls | Share of the time | Failed |
|---|---|---|---|
| All 71 whole rooms, before the changes | 0.2 to 1.2 s | 14% | 8 |
| 576 others on the real clock, before | The same | 14% | 5 |
| 1,420 quick ones that use sockets, threads or processes | The same | 25%, and then 40% | 0, and then 1 |
| 24 whole rooms, with the first changes | 0.1 to 0.45 s | 24% | 1 |
| 177 others on the real clock, with the changes | 0.1 to 0.6 s | 22% | 0 |
| The restarted host, six times, with its first change | 0.05 to 0.2 s | About 17% | 0 |
| The same, three times | 0.1 to 0.45 s | 25% | 2, and one ran out of time |
| The same, three times, with all its changes | The same | 16% | 0 |
| 8 stories with real servers, of 16 | 0.2 to 1.2 s | Not noted | 0 |
| 33 whole rooms, with the learned choice of frames | 0.1 to 0.9 s | 14% | 2 |
| The stopped host, 17 times, once it asked again | 0.1 or 0.3 to 0.9 s | Not noted | 2 |

They are ranked by the least trouble that breaks them. [changed-checks.md](changed-checks.md#tests-that-asserted-speed-by-accident) has each change.

| Test | What broke it | Now |
|---|---|---|
| The page on a phone | Mere slowness: its draft ended after 5 s | Mended |
| A restarted host's backlog | A close that took 0.7 s to answer, which it often nearly does. Stalls of up to 0.45 s also left the room with no talker, or a phone in doubt. | Mended |
| A restored venue | Mere slowness: 400 s | The limit is 1,200 s |
| A lab that loses a proxy | Mere slowness: the lab ended after 45 s | It runs for 100 s |
| A host that is stopped just after a close | A close that reached the nodes after 0.14 s, so that a frame was withheld | Two are allowed, as in the documents |
| The stopped host again; a card's short stall | 0.5 s, which overruns a card | Mended |
| A card's buffer | The same. The simulated card then hung, beneath ALSA's `plug`. | The simulation is mended |
| An unmute at a frozen proxy | 0.5 to 0.75 s | Mended |
| Any single order: five tests | 0.4 to 0.8 s | Repeated, or the proxy asks again |
| The host's printed link | A proxy that had heard nobody for 3 s | Repeated in the test that failed. Two tests with plain HTTP clients still ask once. |
| Piped sound becomes saved frames | Stalls for 40% of the time: the room rightly never filters | Left. It waits for an event, and passed at 25%. |

## Wrong guesses

- **That a hung card was the product's fault.** Its own reading loop hung too, in 4 of 4 programs with a 32-bit card. But Linux tells `poll` of an overrun, and the simulation did not. With that, none of 8 hung.
- **That the tests of split sites would be the first to fail.** Their judge allows an order 0.1 s to reach the proxy. None failed, since a stall must fall in those few milliseconds.

## What is left

- The stopped host twice had a gap of about 2 s with no overrun noted by the close, once after its fix. Both were under stalls of up to 0.9 s every 3 or 4 s. Sixteen stalls of 0.4 and 0.8 s, placed from 1.2 s before the close to 2 s after it, gave no such gap. **The cause is not known**: an overrun that was logged late, or a fault of the product.
- That 0.1 s is the shortest margin that is known.
- A proxy's `status` still takes its own stall for a silent gateway, for one poll.
- The tool stops all processes at once. A host more often stops one core.
- Tests whose proxy and gateway share a process give most orders once. A stall no longer fails those, but 0.8 s of starvation may.
