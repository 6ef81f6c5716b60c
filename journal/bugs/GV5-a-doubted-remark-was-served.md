# GV5: A doubted remark was served in another's stream

State: fixed

Found by: a tester of the fixes of speech, on real processes.

**How it showed.** An erased talker's nameless remarks were withheld, but the open stream of the speaker before her had them too.

**Cause.** [WK33](../bugs/WK33-a-doubted-voice-is-overheard.md) left out the streams that a search puts in doubt.

**Fix.** Their moments are withheld in every stream, as part of the same doubt.

**Test.** `tests/proxy/test_erasing_remarks.py::test_a_doubted_remark_is_withheld_in_the_streams_that_overheard_it_too`.

**Cost.** What others said in those moments waits for the verdict. A remark that is saved only after the search is still withheld alone.
