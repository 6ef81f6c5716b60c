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
