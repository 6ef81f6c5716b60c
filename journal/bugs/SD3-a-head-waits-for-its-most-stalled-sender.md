# SD3: On a busy host, a head waits for its most stalled sender

State: open

Found by: a tester of speed, on virtual time

**How it showed.** With each station standing still for 20% of the time, a room's gain fell from 12.8 to 5.8 dB, and 4.1% of its frames were late.

**Cause.** Some sender is always stalled, and `_give_up_s` waits for it. One stalled head spoils its streams. By reading, `watch_the_load` takes the host's share for the room's, so the room also sheds its second head.

**Left to try.** A brief wait, both heads sending every frame, and [SD2](SD2-a-starved-gateway-holds-finished-frames.md)'s look gave 9.0 dB and 2.2% late in that model, for 240 to 290 kbps. They must stay off in a calm room. No real busy host has tried them.

**Test.** None. It is a mean over rooms in a model of stalls, and one room varies by more than 1 dB.
