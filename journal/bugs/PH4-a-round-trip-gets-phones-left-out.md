# PH4: On uneven Wi-Fi, the wait for an answer costs phones half their gain

State: open

Found by: their developer. The fix of [KN3](KN3-a-phone-sends-a-second-of-a-mute.md) caused it.

**How it showed.** One pair of runs with browsers [lost 1.8 dB](../phones-backlog.md). No quiet machine was free to repeat that, so the lab's modelled phones were given each protocol's timing, on virtual time.
Before, 10 ms of sound made one trip. Now 20 ms make three: the report, the order and the sound. These are means of five board rooms of eight phones and 40 s (seeds 4801 to 4805, development voices, at 172e52c4). The bridge's processor time is not modelled.

| Each trip takes | Gain before, and now | Degraded | Median delay |
|---|--:|--:|--:|
| 0 to 5 ms | 10.6, 10.8 dB | 4%, 4% | 184, 200 ms |
| 0 to 30 ms | 11.1, 5.7 dB | 3%, 13% | 206, 219 ms |

In the second row every room lost, by 2.5 to 8.5 dB. The lab's own phones still make one trip, so its figures do not show this.

**Cause.** A device has 90 ms in all, and the two more trips take up to 60 of them.

**Tried.** A report for every 10 ms. The first three rooms then gained 7.5 dB, against 4.8 now and 10.5 before, and one was worse for it. It doubles the bridge's messages, so it was not kept.
To send before the answer would let a mute out again.

**Test.** `test_phones_whose_packets_take_40_ms_are_used`, as a strict expected failure.
