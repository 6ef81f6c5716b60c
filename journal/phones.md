# How phones reach a room

Nobody could try micmesh in a real room without buying hardware. The bridge's deciding part keeps devices in step. This page is about all that lies
around it: the protocol, the servers, the page, and who may join. **No real phone, microcontroller or Wi-Fi was used.**

## Decisions

These options were reasoned about, and not measured.

| Question | Rejected | Chosen |
|---|---|---|
| Who tells a device to listen? | Asking the gateway: phones would stop whenever it is dead, and that speech would be lost. | The device's own node tells the bridge whether its gate is open. There is then one rule for mutes. |
| What makes an order fresh? | Dates: a microcontroller has none. Serial numbers: they begin again with the bridge. | An order covers one second of *sample numbers* after the report that it answers. Reports return a challenge. |
| What is a device's key? | One derived from the link: whoever had the link could open the others' datagrams. | A random one, given over HTTPS or by the operator. |
| How does a removed phone stay out? | A list of ids: it need only clear its storage. | The link changes. The others have their own tokens. |
| When does a device's node stop? | When the device leaves: it may be a keeper, and a silent member leaves every mute unconfirmed. | Once the archive has all earlier sound. It is then revoked and wiped, unless a newcomer has taken it. |
| The host's own cards | Leaving them as they are: nothing keeps them in step with the phones. | They move behind the bridge, 5 s apart, when the first device joins. The gain of such a room was not measured. |
| Safari and the host's own certificate | WebSockets alone: many projects report that Safari opens none, even after the warning was accepted. | The page falls back to one POST after another. That was tested only in Chromium. |

Chirps were not built.

A stalled device's count is behind the present, so a report made then could date sound from a mute after the unmute. Hence it reports nothing for 0.3 s after a stall.
The first property test also found that a resent piece could reach beyond its gap, and be taken twice. It is now cut to the gap.

## Floods

`python -m benchmarks.device_floods`: 23 C clients, the whole host and the flood share five cores of a busy AMD EPYC. There is one run a row, and each row adds to the one above.
The figures are the bridge's cores, and its answers' delay at 99% in ms. One device starts late, and is always left out.

| | No flood | WebSocket messages | POSTs | TLS handshakes | Fewest in step |
|---|--:|--:|--:|--:|--:|
| At first | not noted | 1.07, 31 | 1.14, 36 | 1.13, 44 | 22 |
| A rest of 5 ms before each step of a stranger | 0.62, 27 | 0.93, 44 | 0.85, 39 | 0.87, 31 | 10 |
| The same, again | 0.57, 26 | 0.86, 45 | 1.02, 54 | 1.09, 56 | **0** |
| A device's backlog goes on in one piece | 0.61, 18 | 0.86, 24 | 0.87, 25 | 0.84, 24 | 22 |
| Threads switch every 0.1 ms, not 1 ms (dropped) | 0.58, 17 | 0.82, 23 | 0.86, 26 | 0.82, 24 | 22 |
| Strangers get 40 steps a second | 0.65, 18 | 0.69, 18 | 0.77, 24 | 0.78, 35 | 22 |

We guessed that slowing strangers would do. But a packet cost as much when the bridge was behind, so it stayed behind, and left every device out as too late.
Floods of datagrams, sealed or not, added at most 0.13 cores and dropped none of the devices' datagrams: each device has a connected socket, and so its own queue.

## Eight browsers

`python -m benchmarks.browsers`: a board room of 90 s with three talkers, from a cold start. One Chromium is frozen from 30 to 40 s, and another reloads at 55 s.
The aim was 6 dB and captions in each of five runs. **No one series showed both.** Here is every run that ended. Series B to D were each stopped after two, once one had failed.
The machine's other cores were busy throughout.

| Series | Seed | Gain, dB | Delay at 99%, ms | Late | Degraded | Words of captions | Breaches: labels, order, 1 dB |
|---|--:|--:|--:|--:|--:|--:|--:|
| A trial, on development voices | 11 | 11.8 | 214 | 0.1% | 0.4% | 355 | 23, 20, 393 |
| A: all on five cores (fb0ab30c) | 4801 | 8.9 | 227 | 0.1% | 3% | 393 | 119, 44, 855 |
| | 4802 | 10.5 | 212 | 0.1% | 0.3% | 0 | 1, 4, 399 |
| | 4803 | 7.4 | 995 | 2.4% | 4% | 0 | 31, 20, 732 |
| | 4804 | 9.4 | 206 | 0.2% | 0.4% | 384 | 170, 40, 830 |
| | 4805 | 9.3 | 216 | 0.1% | 0.4% | 0 | 467, 64, 849 |
| B: the reader waits for its code (33a75b38) | 4801 | 9.9 | 217 | 0.1% | 2% | 392 | 157, 28, 846 |
| | 4802 | **0.0** | 337 | 3% | 61% | 297 | 0, 36, 186 |
| C: the host on two cores, the browsers on three | 4802 | **-10.5** | 292 | 67% | 47% | 325 | 0, 786, 244 |
| | 4801 | **-10.9** | 291 | 67% | 65% | 301 | 163, 1648, 289 |
| D: no Playwright, all on three cores | 4801 | **0.4** | 348 | 3% | 54% | 240 | 118, 225, 344 |
| | 4802 | **-6.4** | 640 | 14% | 98% | 206 | 0, 156, 4 |
| E: five cores, beside a second room | 4801 | **-6.4** | 861 | 20.7% | 98.4% | 210 | 6, 641, 11 |
|  | 4802 | **-7.6** | 1007 | 42.1% | 99.5% | 199 | 0, 456, 6 |
|  | 4803 | **-4.7** | 1010 | 24.4% | 84.9% | 226 | 3, 351, 111 |
|  | 4804 | **-9.7** | 1753 | 47.9% | 97.0% | 242 | 7, 762, 19 |
|  | 4805 | **-9.4** | 1059 | 30.8% | 98.1% | 232 | 18, 1241, 25 |
| F: five cores | 4802 | 9.7 | 201 | 0.1% | 0.6% | 268 | 0, 4, 465 |

- **A's missing captions.** The ninth browser opened its link within milliseconds of the meeting. The attendees' process learns a code up to 0.5 s later, and the page takes a refusal as final.
- **B's failure.** The room called itself starved at 27 s, and its head rested again and again until the end. What starved it was not seen. In the next run the cores were a third idle,
  and the browsers took 1.9 of them, 0.7 at a higher priority than the nodes. Without Playwright, which has each packet reported, they take 1.0.
- **C was a wrong cure.** Opened all at once on three cores, the fake microphones began their files late: frames were dated some 50 ms out, which no sound can show, and up to four devices were left out.
- **D** had too few cores: they were 90% full. It is the form that is kept. In its first run the frozen browser never came back, and ten further freezes
  did not repeat that. The cause is unknown. The page now opens its microphone again if that ends or falls silent.
- **E was spoiled by our mistake.** A host and nine browsers from D had been left running, and took 2.5 of its cores.
- **F** is the same without them, on the room that had failed most. There was time for only one run.
- **The breaches were not traced.** The checker compares a frame with the microphone before Chromium's resampling and the bridge's levelling, and the misses of 1 dB that we looked at were all single microphones'
  frames. That may explain many, but not those of order. Saving's promise was not checked.

For eight browsers the bridge takes 0.4 cores, and the nodes 0.4 together.
