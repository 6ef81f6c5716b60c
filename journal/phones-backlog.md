# A device keeps minutes, and sends only what has been answered

A device used to keep one second, and to send up to a second beyond its last answered report. So an outage lost speech ([ED3](bugs/ED3-phones-lose-an-outage.md)),
and a missed mute leaked ([KN3](bugs/KN3-a-phone-sends-a-second-of-a-mute.md)). Both came from a lease, which speaks of the future.

## The rule

An order names a window of past samples that are known to be from a time of listening. The messages are the same, so old devices go on working.

| Question | Answer | Rejected, by reasoning |
|---|---|---|
| Where does a window end if the device missed the stop, or begin for a new bridge? | Counted from a fresh report to the node's own time of that order, less 0.3 s and 0.1%. | A clock on the device, which nobody can check. |
| In which order is a backlog sent? | Oldest first, at four times real time. | Live sound first: the bridge's tape and a node's buffer record only in order. |
| How is it dated? | By the arrival of reports, which wait for nothing. | By the sound's arrival, which would make every date a round trip late. |
| Is every backlog wanted? | Only for times of which no device gave sound promptly. | A phone that alone was out of reach may have been in the corridor. |
| How long does a node wait? | The bridge tells it from when sound may still come. | A fixed two minutes would hold up the end of every meeting. |

## What failed

All three passed the unit tests, and showed only on a real host.

- In an outage before anybody had a stream, 13 of 45 seconds were lost. Nodes answered the coordinator's second look with empty pages. They now wait.
- Two outages with an order in them lost 7 and 11 s. I blamed the gate, and then the erasures. In fact a connection delivered old reports, so the first packet looked prompt, and the intake's allowance for a backlog was gone.
- A device that knew of a mute gave up all sound until it heard of the unmute.

A property test also caught a leak: a device that had stalled went on reporting quickly, while its count was behind.

## Costs

- Sound waits for a round trip and for the next report, up to 20 ms. A device has 90 ms in all, so one on slow Wi-Fi is left out sooner, and a starved bridge delays each packet twice.
- The bridge answers some 50 reports a second for each device, in place of 5. Packets of sound are half as many.
- After an outage, streams are late for a third of its length at 16 kHz, for 0.6 of it at 48 kHz, and for three times it at 96 kHz.
- If all phones vanish, frames wait for two minutes before they are called lost.
- A page holds 12 MB of sound, mutes included, in its memory. No erasure reaches that.

`benchmarks/browsers.py` with seed 4805, once each, on four cores that a test suite shared. [PH4](bugs/PH4-a-round-trip-gets-phones-left-out.md) confirms it for uneven Wi-Fi.

| | Gain | Median delay | Degraded | Breaches | Bridge's cores |
|---|--:|--:|--:|---|--:|
| Before | 6.8 dB | 166 ms | 3% | none | 0.41 |
| After | 5.0 dB | 199 ms | 14% | 2 `never_worse` | 0.47 |
| After, earlier, as that suite began | 0.9 dB | 212 ms | 48% | none | 0.44 |
