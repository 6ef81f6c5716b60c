# P60: A talker who broke in on the loudspeakers was muted

State: fixed

Found by: tracing panel 910026 of the real day in [purity.md](../replaced/purity.md#fresh-rooms).

**How it showed.** At b0bde145 that room misses the 1 dB promise 12 times, with made-up noises and with recorded ones. Eleven are one run: 0.7 s of a talker who speaks over the presenter, muted at an SNR of up to 19 dB.
Its 423 misses at 731cd3bd did not come back in four runs, so their cause is not known.

**Cause.** Under loudspeakers the guard mutes a loud passthrough at a risk of up to 60%, and the louder it is, the more risk it takes. This talker came in at 8 to 30 times the energy of their first few words.
The filter gave them a chance of 10 to 42%, and silence a risk of 23 to 46%. The presenter alone had had 0% and 0.2%.

**Fix.** The 60% holds only while the filter gives the stream's own talker no more than 10%. Otherwise a rest's bound holds.

**Test.** The rule that mended it went with [the learned choice](../one-learned-choice.md). `tests/dsp/test_choice.py::test_a_frame_at_a_high_risk_is_never_silence_however_loud_and_however_much_has_leaked` now covers it.

**Cost.** In the whole mesh, before and after. The rule was chosen on replays of these rooms, so they flatter it.

| 910026 | Misses | Gain, dB | Leak, dB |
|---|--:|--:|--:|
| Made-up noises | 12, **4** | 10.0, 9.9 | -55, -44 |
| Recorded noises | 12, **2** | 10.2, 10.1 | -45, -47 |

A roving panel had 33, 20 and 50, **258**. [P61](P61-neighbours-behind-a-roving-microphone.md) traces those to identity, which takes another path after any change.
With the path held fixed, in a replay, it had 32, 30 and 44, 40.
