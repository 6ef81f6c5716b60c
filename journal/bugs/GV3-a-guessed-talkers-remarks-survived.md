# GV3: A guessed talker's nameless remarks outlived her erasure

State: fixed

Found by: a tester of the fixes of speech, on real processes.

**How it showed.** Her streams were erased by settling their doubts. Her nameless votes stayed in history and in the export.

**Cause.** The first form of the rule for remarks let no verdict raise a doubt.

**Fix.** A verdict raises them too, but not for a remark that the same erasure has cleared.

**Test.** `tests/proxy/test_erasing_remarks.py::test_the_remark_of_a_guessed_talker_is_doubted_once_a_person_has_erased_their_streams`.

**Cost.** A verdict searches only its own span, so it doubts every nameless remark outside that. Name the streams to avoid this.
