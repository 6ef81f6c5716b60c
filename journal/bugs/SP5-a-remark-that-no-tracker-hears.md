# SP5: A remark that no tracker hears is still in no stream

State: open

Found by: its developer, with `python -m benchmarks.remarks`.

**How it showed.** Of 1,000 remarks in 40 rooms, 5 were not in the export. Those were not traced. The export calls itself whole. So it does if the room was blind for over 100 s, though that raises the alarm `frames_lost`.

**Cause.** Only what the tracker hears is [owed](../owed-speech.md). In the three cases that were traced, in rooms for development, a louder cough or door hid the remark.

**Tried.** Sounds that the net only half takes for speech now count, by their chances. That saved 3 s of one first turn. Under a cough the remark is not even detected.
To fetch every loud sound would put each cup and door into the export and before the recogniser, from a microphone beside the noise.

**Next.** Train the detector on speech under noises, or let each node judge its own sound. Store a fact for a span that nobody has looked at, so that its export is not whole.

**Test.** `tests/gateway/test_remarks.py::test_a_remark_under_a_louder_noise_is_in_the_export` is an expected failure.
