# PR5: At a second takeover, a client that gives no `saved=` waits for the archive

State: open

Found by: [the independent check of the promises](../promises-0.5.md), with seeds 751001 to 751003.

**How it showed.** At 10 of 18 lone faults of the leader, frames were late. Mostly the twin had emitted its first frame in time, and that took 0.16 to 0.55 s to reach the client. Early in a run it took 0.02 to 0.04 s. No frame was missed.

**A wrong guess** was that resuming grows slower as a room gains history. The check judges its client `steady`, which gives only `from=`. The lab's recorder, a Python client, was in the same rooms.
In seven of them there were 28 takeovers by a twin. At nine, `steady` had the first frame over 0.09 s later than the recorder. These are eight:

| Seed and room | At, s | Recorder, s | `steady`, s |
|---|--:|--:|--:|
| 751001, horseshoe0 | 55 | 0.02 | 0.16 |
| 751001, benches2 | 75 and 79 | 0.05 and 0.06 | 0.25 and 0.16 |
| 751002, ring0 | 55 and 100 | 0.04 and 0.02 | 0.17 and 0.18 |
| 751002, scatter2 | 111 | 0.04 | 0.55 |
| 751003, benches0 | 56 and 100 | 0.03 and 0.03 | 0.26 and 0.23 |

Before each, `steady` had been cut off, and had resumed by itself. In one room it never was, and there it waited no longer than the recorder at any of eight takeovers. In scatter2 it took 0.05 s at 80 s, while the archive was away.

**Cause.** The client names a stream of an earlier gateway than its last, and had a frame of that within five minutes of its last frame. It may have gone on without that stream's last `saved` (`Evidence.unsettled`), and only the archive can tell which.
So its position is not final, and if the archive is in reach the feed asks that before it sends anything. It reads a summary for each distinct second at which the client left such a stream, one after another (`Translator._saves_by_the_archive`).
The logs have no record of those reads. The test shows that the frames wait for them.

A proxy gives `saved=` for a client that came to it with no position, and cannot for one that came with `from=` alone. A client that gives `saved=` does not wait.

**Fix.** None yet. Such a client lacks only `saved`, so it could go live first, as it does while the archive is away. That changes the order of events for every such client at every new gateway, and needs the explorer's runs.

**Not traced.** At the ninth takeover `steady` waited 13 s, in a split room whose archive was away. The recorder itself waited 0.18, 0.30 and 1.5 s at three of the 28.

**Test.** `tests/gateway/test_found_by_the_promise_check.py::test_a_twins_frames_wait_for_no_summary_of_the_archive`. Its last case is an expected failure. It passes with `saved=`, and at a first takeover.
A client that resumes at once no longer waits, since a new leader [asks the archive nothing in its first 50 ms](../twin-cost.md). So the failing case resumes after 0.2 s.
