# CN9: A quick phrase lost its last words, and the line was called final

State: fixed

Found by: a tester of the clients and connectors.

**How it showed.** Punjabi at 1.4 times its pace lost three or four words of each phrase. The tester's clip could not be had here, and synthetic Punjabi and Tamil did not reach the limit.
It was reproduced with English at 2.2 times its pace through Moonshine, which had the same mistake, and through Whisper with its limits lowered.

**Cause.** Each decoder stops after so many tokens a second, to end a loop, and Whisper also after 224. A reading that was stopped so was taken for the whole phrase.

**Fix.** A final reading that meets the limit of pace is made again with a wider one. If it still does not end by itself, `read_to_the_end` halves the phrase where it is quietest, and reads each half, down to 2 s.

Going on from the last word was tried first, and failed in three phrases of four. Whisper's alignment spreads a cut text over the whole sound, so the last word seems to end where the phrase does.
Marking the line as provisional would have it read again for ever, with the same result.

**Test.** `tests/client/test_recognisers.py::test_a_reading_that_is_cut_is_made_again_in_parts_that_meet_in_pauses`, and the test of the real Whisper in that file.

**Cost.** Such a phrase took up to ten times as long to read. A word at a seam can be misheard.
