# SD1: An overloaded venue sends late frames with no mark

State: open

Found by: a tester of speed, on real processes

**How it showed.** `venue-1800` on 32 Zen 3 cores lost 6 to 18 dB, with 34 to 99% of its frames late, as 0.4.1 did. But two runs had 2,788 and 4,036 late frames with no mark, where 0.4.1 had 23 and 61. Every frame was saved.

**Cause.** The venue does not fit that machine. A gateway sets `late` as it writes, and cannot know of a stall after that ([O303](O303-a-starved-venue-ends-unsaved.md)). Why it is now so much more common was not traced.

**Left to try.** The client marks a frame that reaches it late. The check must then still judge the gateway's own mark.

**Test.** None. It is a figure of real processes, and no test asserts on wall-clock speed.
