# SD1: An overloaded venue sends late frames with no mark

State: fixed

Also: O303a

Found by: a tester of speed, on real processes

**How it showed.** `venue-1800` on 32 Zen 3 cores lost 6 to 18 dB, with 34 to 99% of its frames late, as 0.4.1 did. But two runs had 2,788 and 4,036 late frames with no mark, where 0.4.1 had 23 and 61. Every frame was saved.

**Reproduced.** Five rooms of 60 nodes on five or three busy cores did not show it, nor did eight of 24: at most 2 frames were past 250 ms and unmarked. One proxy and one recorder serve all rooms, so there they have a sixth of a venue's work, and the same share of a core.
With those two given less (niceness 14), five rooms had 143 `order_unmarked` and 79 `order_emitted_at`. With niceness 8 they had none.

**Cause.** The frames left their gateway in time. These are the ages in ms of the 215 that were traced:

| | Emitted | Judged by the gateway | At the proxy | With the reader |
|---|--:|--:|--:|--:|
| Median | 203 | 214 | 235 | 389 |
| 90% | 226 | 235 | 278 | 676 |

- 74 were past their deadline at the proxy, which marked a frame only at 300 ms.
- The rest grew old in the reader's own buffers, where nobody marked them.

Only filtered frames can break this promise, and in those venues 0.5.0 had three times as many as 0.4.1. The rest of the factor of 30 was not traced. Since 0.5.0 a crowd's nodes [give way](../crowded-machines.md), which may have moved the queue from the gateways to the one reader.

**Fix.** The proxy marks at 250 ms. The Python client marks a frame as it hands it over (`client/lateness.py`). Neither needs the room's clock: each takes the quickest frame to have come in no time.
That left one frame unmarked at 255 ms, so the client's own date now decides a close case, if the frame was surely held up. The same overload then had none, in one run with 44% of its frames late.

**What the check still sees.** The recorder uses that client, so `order_unmarked` now judges what a Python reader gets. The servers' own marks are judged by the audit's plain WebSocket readers, and by `tests/gateway/test_live_api.py`, which turns the client's mark off.

**Left.** A client of another make must still compare `captured_at` with its own clock. A reader that is stopped between getting a frame and reading its clock has one frame unmarked. The venue still does not fit that machine ([O303](O303-a-starved-venue-ends-unsaved.md)), and was not run again.

**Test.** `tests/client/test_lateness.py`, and `tests/proxy/test_lateness.py::test_a_frame_that_left_early_is_marked_as_soon_as_it_is_past_its_deadline`.
