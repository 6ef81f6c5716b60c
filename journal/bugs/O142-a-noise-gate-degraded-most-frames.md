# O142: Behind noise gates most frames were degraded

State: partly fixed

Found by: a tester of U52's fix, on virtual time.

**How it showed.** With a gate on every microphone, 89% of the frames were degraded. In another room it was 62% with gates of 30 dB, and 30% with gates that close to silence, against 3% with none. The gain was the same.
A microphone that was faint for one second had the same effect on its own frames, for minutes.

**Cause.** A closed gate takes the noise floor under -92 dBFS. Every unfiltered frame is then judged too faint to bear rounding to 16 bits, though its gate is open and its noise as usual.

**Fix.** Two attempts failed. The first was undone. It asked that the frame's own noise, as the filter estimates it, be that faint too, and those rooms had 12% and 10% degraded.
But a room that really is faint then broke the 1 dB promise in most of its plain frames ([N292](N292-faint-frames-went-out-undegraded.md)). A needless `degraded` is the lesser harm.

The second told a gate by its step: 96 ms of level sound, and then a fall of 20 dB to the floor. It took the floor from that level sound. Rooms of 8 nodes and 30 s, on virtual time, with a gate of 40 dB on every microphone, without and with it; none had a ghost:

| Room | Misses | `snr_checked` | Degraded, % |
|---|--:|--:|--:|
| `snr_db = 30`, gates that close at once (seed 8503) | 0, 0 | 30, 344 | 88, 2 |
| The same, closing in 150 ms, and a rule that allows for that | 0, 0 | 34, 306 | 87, 8 |
| `snr_db = 64`, gates that close at once under -50 dBFS (seed 4292) | 0, **110** | 26, 174 | 86, 23 |
| The same, under -60 dBFS | 0, **83** | 38, 141 | 78, 28 |
| The same, under -70 dBFS | 45, **174** | 77, 233 | 64, 1 |

So it mends an ordinary room, and breaks the promise in a faint one. It did no harm in two faint rooms with no gate, nor in seed 8503's with one.
**No rule can have both.** A gate hides all that is under its threshold. The level sound just before it closes may be the room's noise, or the talker's own breath or hiss in a room that is far quieter, and the recording is the same.
The second room's frames cannot keep the promise in 16 bits, so the first room's must be degraded too. The 45 misses are of the same blindness: that gate closes to digital silence, which no floor counts.

**Test.** `tests/dsp/test_guard.py::test_a_plain_frame_with_noise_of_its_own_is_not_faint_because_a_gate_was_closed_before` (an expected failure).

**Cost.** None.

**Later,** the hidden misses were mended. For 10 s of sound after a reference has closed to digital silence, and up to 60 s if it often does, its floor counts as too faint to know.
A room like the last had 94 misses, and has none, with 81% of its frames degraded, from 24%. An ordinary room with such gates went from 58% to 66%. The gain is the same.
The test is `tests/dsp/test_guard.py::test_a_gate_that_closes_to_digital_silence_may_hide_a_faint_room_for_a_while`. The needless marks stay, as proved above.
