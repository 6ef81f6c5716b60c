# CN12: `micmesh listen` left out a linked word, and exited with 0

State: fixed

Found by: a tester of the clients and connectors.

**How it showed.** A talker changed seats and said one word. It came as a nameless remark, which was linked to them 11 s later, after their next sentence had been written. `listen` dropped it in silence.

**Cause.** A frame whose time had passed counted as missed only if it had the talker's own plan id, or lay between two of their streams. Frames of others were also forgotten after a minute, so a later link found nothing.

**Fix.** `OneTalker` keeps the times for which it has given voice. Voice in a linked stream that lies outside those counts as missed, and the command then exits with an error that points to the export.
Of frames that it forgets, it keeps the voiced times. A word that is linked before the talker goes on is written, as before.

Writing the word late was rejected: one output has no labels, so the word would join the wrong sentence.

**Test.** `tests/client/test_whole_talker.py::test_a_word_that_is_linked_after_later_words_were_given_counts_as_missed`, and the two beside it.

**Cost.** `listen` exits with an error more often, since a talker's first words are often such a remark.
