# E13: `sound_s` was twice the truth, and a `.raw` file gave a traceback

State: fixed

Found by: the review of 0b20f5c, in its part on crashes.

**How it showed.** A recording of 14 s had "15 s of sound".

**Cause.** Both filters counted each frame. libsndfile raises `TypeError` for a name that ends in `.raw`.

**Fix.** `sound_s` is counted in the file that is written. Such a file goes to ffmpeg, which refuses it in one line.

**Test.** `tests/offline/test_separate.py::test_unsynchronised_files_become_a_cleaner_file_for_each_talker`,
`::test_a_raw_file_gets_a_message_and_no_traceback`

**Cost.** None.
