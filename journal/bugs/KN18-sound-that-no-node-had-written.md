# KN18: Sound that no node had written goes when they all reboot

State: partly fixed

Also: WK36

Found by: a reader of the documents.

**How it showed.** The gateway dies, and 4 s later every node reboots. Those 4 s are in no stream. None of it had been published or called saved.

**Cause.** Nodes write their own sound only once saving is 6 s behind.

**Fix.** They also write once the gateway has been silent for 1.5 s, unless the room lacks processor time.

**Open.** They write 1 s at a time, or 2 s in a starved room, so that much goes with a power cut. Six cuts took 0.5 to 0.7 s, where they had taken up to 1.8. No fix can save the last write.
Half a second was tried. It doubles the writes again, and two seeded tests then failed: one by a single degraded frame, and in one of twenty rooms that rebooted in a jam no one stream had all of a talker. That was not traced.
A node that reboots with no room time loses its sound, and so does an outage of over 45 minutes; neither was tried.

**Cost.** Every restart of a gateway makes the nodes code and write some seconds of sound.
That shifted a seeded catch-up past its 25 s. So a second look now waits, for up to 70 s, while fetches use all the spare air.

**Test.** `tests/gateway/test_remarks.py::test_a_short_outage_of_the_gateway_is_fetched_though_every_node_reboots_in_it`. Its case `[11.8]` is the expected failure.

## While the gateway runs, but is behind

In one loaded run of a story with real processes, 76 frames from the 3 s before a close were `lost`. The leader and every node had lost power 5 s after the close. That run's logs are gone, so its cause is inferred.

The fix above is only for a silent gateway. One that is heard, and is behind, still leaves the nodes' sound in memory until it is 6 s behind. A starved room then writes 2 s at a time, and most of its spares wait for 28 s. A close does not hurry this.
So a power cut of every node can take the last 6 to 8 s, also if the meeting had been closed in that time.

A stubbed room shows it. Its radio is jammed to 150 kbps from 3 s before a close:

| The power goes, after the close | Frames that are `lost` | The last sound that is kept, before the close |
|---|--:|--:|
| 1 s | 30 | 2.7 s |
| 2.5 s | 30 | 2.3 s |
| 5 s | 0 | 0.1 s |

**Which promise it breaks.** Not P5, since such frames were never `saved`. Not P23 or P41, which speak of living nodes. It does break P118, that all that was said before a close is saved, and the known issue had named only a gateway that does not run.

**Fix.** On a congested channel nodes now write once the gateway is 3 s behind. Such a cut then takes 0.2 to 0.8 s. [Writing always](../writing-early.md) was measured too, and lost.

**Open.** The figures above still hold for a gateway that is behind on a clear channel, and for a starved room.

**Test.** `tests/gateway/test_remarks.py::test_the_last_words_before_a_close_in_a_jam_outlast_a_power_cut`. Its case `[1]` failed before.
