# The Wi-Fi model, for real processes and against ns-3

**Problem.** `[radio.wifi]` ran only on virtual time. The plain channel says at once what becomes of a datagram, and its relay is in C.
An access point's model cannot: a datagram's fate depends on who else wants the air a moment later.

| Option | Outcome |
|---|---|
| Write the model again in the C relay | Not built. It would be a second copy of the model, and a venue of Wi-Fi rooms on one machine is not an aim. |
| Run the model a fixed time behind the clock, so that no datagram reaches it late | Not built. Every datagram would be that much later. The model already gives a late datagram the first idle air after its true time. |
| **Run the Python relay, and advance the model's timeline to the present at each turn** | Chosen. It turns every millisecond. Given the same datagrams, it delivers exactly what virtual time does, through a partition and a change of neighbour (`tests/lab/test_wifi.py`). |

Real processes differ in two ways. A station may get a datagram up to a turn after its stamp. And a killed station stays subscribed until it starts again, as at a real access point, where on virtual time it leaves at once.

Three faults of the model came to light. Wired nodes could be drawn as slow. The neighbour sent at our own `unicast_mbps`, so weak links of ours made it fill the channel. And the access point's queue had no bound, so a minute with all multicast converted to unicast had not ended after four minutes of CPU.

## Against ns-3

The datagrams of one lively room (seed 301, version cc0e9a8e, two heads) were played through ns-3 3.44 and through the model: three stretches of 2 s, each with its own seed.
ns-3 had 60 stations of 802.11n at 2.4 GHz, with fading. "Busy" is a neighbour that sends 12 Mbps behind a wall. The trace does not react to loss. Each cell has the three stretches.

| | Signals lost, %: ns-3 | the model | Delay at 99%, ms: ns-3 | the model |
|---|---|---|---|---|
| Multicast at 24 Mbps | 1.0, 1.8, 0.4 | 0.7, 0.6, 0.5 | 3, 4, 2 | 2, 6, 2 |
| at 24, busy | 9.1, 8.0, 10.5 | 10.4, 10.3, 11.9 | 48, 58, 56 | 41, 46, 41 |
| at 12, busy | 10.8, 10.5, 7.3 | 14.1, 13.6, 15.6 | 118, 140, 111 | 67, 175, 61 |
| at 6 | 8.6, 7.4, 7.8 | 14.8, 11.6, 11.8 | 20, 37, 22 | 20, 42, 24 |
| The heavy roles on cables, busy | 0, 0, 0 | 0, 0, 0 | 16, 18, 14 | 20, 20, 23 |

An earlier study, with eight heads and one stretch, had ns-3 lose 1.1, 10.7, 8, 8 and 0%, with 6, 43, 164, 36 and 12 ms. So these repeat it.

At the settings that the manual asks for, the model is within 2.3 points of loss and 16 ms. On a channel that is nearly full it loses 1.3 to 2.1 times as much as ns-3, perhaps because none of our frames survives a collision in it, and its delay may be half of ns-3's.
One rule was fitted to ns-3, in that earlier study: the neighbour survives its collisions. Drivers, power saving and the querier were not in the ns-3 runs, so nothing has checked those parts. Neither has met real hardware.
The model alone takes 0.04 to 0.09 of a core.
