# TL1: `micmesh listen` drops the words of a talker who has changed seats

State: fixed

Found by: a tester of the clients and connectors

**How it showed.** A talker spoke for 3 or 4 s, moved, and went on. Their new stream was linked to the old one about 5 s later. `listen --ungated` wrote the old stream's near silence in place of their first 4 or 5 s at the new seat, and exited with 0 (2 of 8 moves).
In 2 more moves a third stream was linked first, and `listen` left out all 16 s of the second, with an error. The linked streams had all of that sound. With no move, nothing was missing (3 of 3).

**Cause.** `OneTalker._give` (`client/one_talker.py`) takes every moment of the present stream as given, even if it was silent, and drops the other stream's frames of those moments. `_note_if_missed` counts them only within one plan id, or between two streams.

**Fix.** Silence does not stand for words that a linked stream has. Those are written late, and the time is made up in later pauses, of which the first second stays. `listen` is that much behind meanwhile.

**Test.** `tests/client/test_whole_talker.py::test_words_from_a_new_seat_are_given_though_the_old_stream_ran_on_in_silence`.

**Rerun.** The tester's script was not run again.
