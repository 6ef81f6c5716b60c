# CN11: A WAV's cover picture became 3 s of full-scale noise

State: fixed

Found by: a tester of the clients and connectors.

**How it showed.** A WAV had a picture in a chunk, and an old tag of 128 bytes after that. A talker's file ended in noise, and its speech was 22 dB too soft.

**Cause.** A WAV's stated size is ignored, since it is often wrong. The closing chunks were found from the end of the file, so anything after them hid them.

**Fix.** The stated size is believed if a chunk, an ID3 tag or an APE tag begins exactly there. An old tag is never sound.

**Test.** `tests/offline/test_files.py::test_what_a_tagging_program_adds_to_a_wav_is_not_taken_for_sound`.

**Cost.** None.
