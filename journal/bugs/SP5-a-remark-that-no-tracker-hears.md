# SP5: A remark that no tracker hears is still in no stream

State: partly fixed

Found by: its developer, with `python -m benchmarks.remarks`.

**How it showed.** Of 1,000 remarks in 40 rooms, 5 were not in the export. Those were not traced. The export called itself whole.

**Cause.** Only what the tracker hears is [owed](../owed-speech.md). In the three cases that were traced, in rooms for development, a louder cough or door hid the remark.

**Tried.** Sounds that the net only half takes for speech now count, by their chances. That saved 3 s of one first turn. Under a cough the remark is not even detected.
To fetch every loud sound would put each cup and door into the export and before the recogniser, from a microphone beside the noise.

A second attempt made every detection with a chance of 1% a hearing, and fetched a remark at a sum of 3% in place of 70%. In two rooms with clatter it made four more streams, two with no speech, and the one lost remark stayed lost.

A third attempt fetched a remark at a sum of 15%. In seven rooms with clatter (seeds from 558001, development voices), 6 of 175 remarks were lost in place of 8, with 81 nameless streams in place of 61.
In 15 minutes of clatter alone it made 27 streams with no speech, where 70% would have made about 7. It was not kept. Of nine remarks that were mostly lost, seven lay under a cup, a cough, a door, a knock or paper, at an SNR of -15 to 17 dB.

One loss had another cause, which is fixed: a chair's filtered stream counted as carrying a neighbour's interjection, which that filter takes out.
[The figures](../speech-once.md#every-remark) have what is left.

**Fix.** [The room track](../room-track.md) saves one bare microphone for every moment of listening, whatever the tracker hears. An export gives it as `room.flac`, and is whole only if it covers the meeting.

**Cost.** About 5 kB/s of archive, and 50 kbps of air. An erasure takes the track up to its order.

**What is left.** Such a remark is still in nobody's file and in no transcript. And one microphone cannot be near two sounds, so under a louder voice or a cough the remark can be too faint in the track for the checker to find: 3 of 500 were in no file, where 8 were in no talker's.
Next: train the detector on speech under noises, or fetch a second microphone while there are two sounds.

**Test.** `tests/gateway/test_room_track.py`, `tests/gateway/test_remarks_in_the_room_track.py` and `tests/proxy/test_erasing_the_room_track.py`.
`tests/gateway/test_remarks.py::test_a_remark_under_a_louder_noise_is_in_the_export` asks for it in a stream, and is still an expected failure.

Speech that no tracker has yet looked at is likewise only in the room track. At f19b7a90 one microphone was fetched into a stream after 100 s. That demand is an expected failure in `tests/gateway/test_late_microphones.py`.

**Why it stays open.** A second microphone changes the room track's air, its export and its erasure, and needs 20 rooms of `benchmarks.remarks` to be judged. Training needs new weights and a paired day. Neither was begun.
