*Current.* It follows [chance-failures.md](chance-failures.md).

# The radio's draws are keyed by link and time

## The problem

Every link of a room drew its losses and its jitter from one generator, in the order of the datagrams. One more datagram anywhere gave all links other luck from then on.
So a change to any message played every seeded test with what was in effect a new seed. Tests that held only on their own seed came and went, and PR4 was left unfixed for that reason.

## The options

| Option | Verdict |
|---|---|
| A generator for each link | A link's luck would still depend on how many datagrams it had carried. |
| A hash for each reception, of the exact time | One more byte moves a stamp by 2 µs, so a clock, so every later time of sending. |
| A hash for each datagram, of its sender, its tick of 16 ms and its place in that tick. Receivers read a table of 65,536 jitters from there. | Chosen. A datagram takes two hashes, and a reception none. |
| Fades by the chain's closed form, from the last datagram | That depends on the traffic. |
| Fades walked from the start of the run | A change of the radio late in a run would walk millions of spells. |
| Fades that start afresh after 256 bursts' length, from the stationary state | Chosen. The share of loss is exact, and one burst in 256 is cut in two. |

The native relay makes the same draws, so the test that holds it against the Python channel now needs only one seed for both.
The Wi-Fi model shares the fades. Its back-offs still come from one generator, since there one station's traffic truly moves the others'.

`tests/lab/test_channel.py::test_one_stations_traffic_shifts_no_other_link` fails with the old draws. The channel's other tests of its statistics are unchanged.

## What the new draws showed

Of 3,030 tests that use the radio, 11 failed. That is what any change to a message could have done. The channel's loss, its correlation over time and between receivers, and its jitter were measured again, and are the same.

| Tests | Why | Now |
|---|---|---|
| The room track after a power cut | [KD1](bugs/KD1-the-room-track-dropped-a-nodes-last-frames.md), a loss | Fixed |
| A paused gateway | [KD2](bugs/KD2-a-stream-waited-for-sound-that-nobody-had.md) | Fixed |
| Twenty jammed rooms, of which one lost a talker | Not traced. It passed again after other changes to the gateway, which proves nothing. | A lead |
| Nodes' disks after an outage, three cases | They are clear after 24 s in 14 rooms of 20, and after up to 29 s in the rest. The test allowed 25. | That demand is an expected failure of JD1 |
| A stall | [KD3](bugs/KD3-a-stall-makes-a-node-write.md) | It passed again after later changes |
| A halted master | It stays 1.5 ms out in 3 rooms of 140, and in none of 100 with the old draws | An expected failure of U50 |
| Clocks under a loss of 25% | A booting node begins a time base of its own, before any sound: in 137 rooms of 800, and in 100 with the old draws | The test counts steps from the first sound |
| A frame beside `groups` | It needed the archive to be idle at 3 s | It waits for that |
| The echoing room | An expected failure passed | It is a plain test again |
