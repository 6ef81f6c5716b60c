# US3: A remark is added to its own talker's stream in the export

State: open

Found by: a tester of a venue's day, on real processes

**How it showed.** A nameless remark repeated words of its talker's own stream. The export added the two, so 0.2 to 0.8 s was up to 6 dB too loud. That was five remarks in ten meetings. Once the transcript had the words twice.

**Cause.** A remark is fetched with margins, which overlap the stream, and is then linked to the same talker. By reading, `mark_repeats` leaves that part to `without_crosstalk`, which returns the sound untouched when under 15% would be left.

**Left to try.** A person's file has one source for each moment, and the transcript reads only that. A prototype that left such a part out mended the sound files.

**Test.** `tests/archive/test_open_bugs.py::test_words_that_a_talkers_stream_and_their_linked_remark_both_have_are_no_louder` is an expected failure. It passed with the prototype.
