*Current.* It follows [stalls.md](stalls.md).

# Races in the tests of the proxy, the pages and the client

## The problem

CI's runs kept failing by one or two tests on the real clock, never the same ones. None of the last run's failures was among these tests, but they are about half of that lane.
In repeated runs of that lane, on crowded cores, they failed once in about 2,050 times. So they were read for races, and provoked.

## What provoking found

A throwaway plug-in delayed one party at a time, at random: the event loop, threads, a child process, a page's requests, a ledger's write, or the test's next step. The machine's load was 60 to 300.

| Tests | What was done to them | Failed |
|---|---|---|
| 375 slow ones | Stalls of 0.3 to 1.3 s, every 3 s | 0 |
| 1,075 quick ones, of which about 140 use sockets, threads or processes | The loop, threads and pages delayed by up to 0.7 s | 0 |
| 64 slow ones, at a load of about 300 | The same and a third more, and single children frozen for up to 1.2 s | 2 |
| 103 in a browser | Requests and steps delayed by up to 0.8 s | 0 |
| 979 runs of about 290 short ones | The loop, threads, writes and steps delayed by up to 0.16 s | 0 |
| 50 longer ones | The same, by up to 0.64 s | 0 |
| 2 stories with real servers | Stalls of 1.6 to 2 s, for 22% of the time | 0 |

The two failures were left. In one, the first connection was not served within the client's 5 s, probably since the copier was slow to start. In the other, an export did not begin within 30 s. Both look like starvation, but neither left a log that proves it.

## What was mended

All five faults were in the tests. None was found in the product.

| Fault | How it was known |
|---|---|
| A gap was dated from the present, so after 40 s it lay outside its meeting | The one failure in the lane. The access log shows 59 s since the close. |
| A proxy that a test stopped left a thread writing its ledger, while the test put a backup over that file. Backups of a running proxy could meet a write too. | With writes slowed by up to 18 ms, 3 runs in 8 of one test overwrote the file during a write, and none of 5 did afterwards. Those runs still passed. |
| A page's clock was stopped one second ahead, and Playwright refuses a moment that has passed | A delay of 1.2 s failed it |
| A story read a running server's files, which NATS may replace | By reading |
| The environment could let a silent model hub outlast the test's limit | By reading. Against a local socket that never answers, it now skips after 30 s. |

## The network, the date and old commits

- A search of the tests found one that needs the network: Whisper's, which skips without it. All others are given the built-in recogniser.
- No test asks git for a commit. The scripts that made the stored venues name theirs, but CI does not run those.
- The stored venues' tests allow for tokens and hours that end after a year. That was read, and not run.
- Several rigs begin at the Unix time 1,800,000,000, which is 15 January 2027. With the date 40 days ahead, about 330 quick tests that use such rigs passed, before that run was ended unfinished.

## Wrong guesses

- **That orders which are given once would fail.** Where the proxy and its gateway share a process, no stall made them.
- **That a stall beyond the archive's 1.5 s would fail a story with real servers.** Neither of the two failed, so their timeouts were left alone.

## What is left

- A few tests run the proxy as a process of its own, and give an order once. If only the test's process stands still for 0.8 s, that is rightly refused.
- The test of a forgotten meeting must read its title within about half a second of the opening.
