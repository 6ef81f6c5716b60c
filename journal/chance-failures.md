*Current.* It follows [stalls.md](stalls.md).

# CI failed by chance, mostly through races and not load

## The problem

Four whole runs in a row had 0, 1, 2 and 2 failures on the real clock, each of another test. Until then each was mended when it came, and the lanes were given more room.
That cannot end: with many tests that each fail rarely, one run shows only one or two of them.

## The options

| Option | Verdict |
|---|---|
| Run a failed test again, or take those lanes out of CI | No. Several of the failures were faults of the product, and both would have hidden them. |
| Give each test twice the cores | Not done. The runs below show that the tests bear far more crowding than CI has, and a run would take 11 minutes more. |
| Play the lanes again and again, keep each failure's folder, and read the rigs for races | Chosen. Reading and provoking found far more than the repeats did. |

## The repeats

The two lanes ran side by side for an hour, on 14 to 20 cores that other work shared. In CI each has 32 to itself. The fixes went in as they were made.

| Round | The machine's load | Whole rooms: failed, of 71 | The rest of the real clock: failed, of about 800 |
|---|--:|--:|--:|
| 1 | 100 to 300 | 0 | 39, all of one cause |
| 2 | About 300 | 5, all by a time limit | 1 |
| 3 | 135 to 170 | 0 | 0 |
| 4 | 100 to 135 | 0 | 0 |
| 5 | 80 to 120 | 0 | 0 |
| 6, stopped early | Under 80 | 0 of 43 | 0 of 580 |

The five were exports, which run at the lowest priority and got no core.

## The causes

| Cause | Whose fault | Where it is told |
|---|---|---|
| The third archive server had 0.15 s to let a command in. So an upgrade gave up, and a deletion could pass over that server. | The product's | CI4 and CI5 in [the bugs](bugs/README.md) |
| A test recorded with two servers of three, and then waited for the third to move what it lacked. | The test's | The same |
| The tests of phones' backlogs mixed the machine's clock with their own, which starts at 1,024 s. 39 failed in a machine's first twelve minutes. CI reached them at about that time. | The tests' | Here |
| A worker's probe for network namespaces could fail, and the worker then skipped tests. | The tests' | [chance-failures-of-hosts.md](chance-failures-of-hosts.md) |
| A backlog's last syllable was too short to vouch for a phone. | The product's | The same |
| A meeting that was still saving when its disk filled; a margin of 0.1 s for an order | The tests' | [site-races.md](site-races.md) |
| A gap dated from now; a folder that was copied while it was written | The tests' | [proxy-races.md](proxy-races.md) |

## Wrong guesses

- **That only a busy host fails a run.** Both lanes passed whole with several times CI's load. What failed was an order of events, which an idle machine can bring about too.
- **That a test with no sleep and no socket reads no real clock.** The tests of backlogs read it once, through the product. `unshare --time --monotonic=-SECONDS` gives a run any uptime, and showed the fix.

## Whole runs afterwards

Each was in a clean clone with no shared folder, and nothing else ran.

| Commit | Outcome | Minutes |
|---|---|--:|
| 2891a824 | Passed | 22 |
| 34df379d | Passed | 22 |

## What is left

Neither of the last run's two failures came again by itself. Each was reproduced by a provocation that gives the same message, so their triggers are inferred.
A few clean runs cannot show that the rate is low: after five, it may still be one in three.

A whole run takes 22 minutes, and the aim was 18. Virtual time alone fills the 32 cores for 7 of them.
