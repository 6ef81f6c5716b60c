# SP5: A remark that no tracker hears is still in no stream

State: open

Found by: its developer, with `python -m benchmarks.remarks`.

**How it showed.** Of 1,000 remarks in 40 rooms, 5 were not in the export. Those were not traced. The export calls itself whole. A time that no tracker could look at is now fetched from one microphone ([X21](X21-nobody-is-found-in-a-jam.md)).

**Cause.** Only what the tracker hears is [owed](../owed-speech.md). In the three cases that were traced, in rooms for development, a louder cough or door hid the remark.

**Tried.** Sounds that the net only half takes for speech now count, by their chances. That saved 3 s of one first turn. Under a cough the remark is not even detected.
To fetch every loud sound would put each cup and door into the export and before the recogniser, from a microphone beside the noise.

A second attempt made every detection with a chance of 1% a hearing, and fetched a remark at a sum of 3% in place of 70%. In two rooms with clatter it made four more streams, two with no speech, and the one lost remark stayed lost.

A third attempt fetched a remark at a sum of 15%. In seven rooms with clatter (seeds from 558001, development voices), 6 of 175 remarks were lost in place of 8, with 81 nameless streams in place of 61.
In 15 minutes of clatter alone it made 27 streams with no speech, where 70% would have made about 7. It was not kept. Of nine remarks that were mostly lost, seven lay under a cup, a cough, a door, a knock or paper, at an SNR of -15 to 17 dB.

One loss had another cause, which is fixed: a chair's filtered stream counted as carrying a neighbour's interjection, which that filter takes out.
[The figures](../speech-once.md#every-remark) have what is left.

**Next.** Train the detector on speech under noises, or let each node judge its own sound. Until then nothing knows of such a remark, so no export can tell of it.

**Test.** `tests/gateway/test_remarks.py::test_a_remark_under_a_louder_noise_is_in_the_export` is an expected failure.
