# GV1: An export cut a talker's words out of her file

State: fixed

Found by: a tester of the fixes of speech, on real processes.

**How it showed.** Her neighbour's microphone was 8 dB more sensitive. At each dropout, 1.5 s of her turn were only in his file.

**Cause.** The first fix of [TK4](TK4-one-talkers-file-had-anothers-turn.md) took the louder microphone for the nearer.

**Fix.** It must also be louder over its own floor, and nothing is cut from an outage that touches the talker's own turn.

**Test.** `tests/archive/test_speech_once.py::test_a_more_sensitive_microphone_is_not_taken_for_a_nearer_one`, and the one after it.

**Cost.** More of an outage's speech stays in two files.
