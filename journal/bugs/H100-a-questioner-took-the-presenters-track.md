# H100: A questioner in the front row took the presenter's track, and had no stream

State: fixed

Found by: the paired day of [a room in one core](../a-room-in-one-core.md), in keynote 920025.

**How it showed.** That room's worst talker gained -15 dB, where the worst had gained 6 at b0bde145. Their first turn, of 6 s, went to the presenter's stream, and they got their own only 80 s later.

**Cause.** They sit 1.8 m from the presenter, whose mouth is known by only 16 faint paths behind the loudspeakers. At their first hearing the tracker gave 55% to its being the presenter, who had been silent for 4 s.
A new track joins a silent one from 50%. The presenter's track then took on the questioner's 59 strong paths, so every later hearing fitted it. The voice brought the presenter's chance down to 41%, which was not enough for a new stream.
The rule is older than the speed work, which only turned the coin.

**Fix.** Short odds were already refused to an amplified voice at the track of somebody who has had no microphone. They are now refused the other way too:
a voice that the loudspeakers do not carry needs 95% to take a presenter's track.

**Test.** `tests/dsp/test_tracker.py::test_a_voice_that_the_loudspeakers_do_not_carry_takes_a_presenters_track_only_at_long_odds`.

**Cost.** With two heads that room gains 8.1 dB, from 0.9, and its worst talker 4.6, from -14.9. A presenter whose microphone fails may get a second track, which identity must join by the voice. The lab has no such presenter, so that was not measured.
