# PA6: An erased talker who had left still had a file in the export

State: fixed

Found by: a tester of the pages.

**How it showed.** Their file had about 5 s of other sound from after the order.

**Cause.** A stream outlasts its talker's last word, and an erasure ends at the order. Whatever the stream then carried was exported under their number. On real processes such a stream rested on for 28 s, in silence. The tester's own meeting was not kept, so the test scripts a tail that no head has judged.

**Fix.** An erased talker counts as one in an export only if a head has judged 0.3 s of speech to be theirs since, or they get a line. Otherwise their stream's sound is anybody's. The stream's own file stays. If a head takes another's speech for theirs, that is [H103](H103-a-leavers-stream-waited-as-their-successors.md).

**Test.** `tests/proxy/test_erasing_on_the_page.py`, in Chromium.
