# WK47: An output leaves out speech that is over 300 ms old

State: open

Found by: a reader of the promises.

**How it showed.** A mixer that was given a new talker's first 1.4 s as backfill played 62% of their 3.2 s. It also lacks the words of a takeover, and every nameless remark. History and exports have them.

**Cause.** An output plays each moment 300 ms after its capture, and these frames come later.

**Next.** No fix can keep that delay: a talker is found about a second after their first word, and no node sends sound before that. A stream could play late and catch up in its pauses, which would put it seconds behind the picture and over the next talker. That has not been tried.

**Test.** `tests/outputs/test_mixer.py::test_an_output_has_a_new_talkers_first_words` is an expected failure.
