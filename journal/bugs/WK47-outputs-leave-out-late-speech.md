# WK47: An output leaves out speech that is over 300 ms old

State: partly fixed

Found by: a reader of the promises.

**How it showed.** A mixer that was given a new talker's first 1.4 s as backfill played 62% of their 3.2 s. It also lacks the words of a takeover, and every nameless remark. History and exports have them.

**Cause.** An output plays each moment 300 ms after its capture, and these frames come later.

**Fix.** Late speech is played as it comes, and its stream is then behind. It catches up by leaving out pauses, and after 4 s also a pitch period of each frame.
An outage's unjudged sound is played from one stream only. No output gets speech from before it began, since its token may be younger.

**Open.** Speech that is over 8 s old is still left out, or a talker would be behind for minutes. So is what an older stream published while the output's own connection was broken.
So is a nameless remark over another talker ([HS3](HS3-the-mix-repeated-words.md)).
The change was tested on made-up frames. Nobody has listened to it.

**Cost.** A new talker is about a second behind for their first sentences. A nameless remark is heard 4 to 5 s late, over whoever speaks then.

**Test.** `tests/outputs/test_mixer.py::test_an_output_has_a_new_talkers_first_words` and those beside it, of which one is the expected failure;
`tests/outputs/test_faults.py::test_late_speech_is_played_only_to_outputs_that_are_older_than_it`. Two tests that demanded silence for a backlog were replaced.
