# CN4: One array of microphones gave two files for each person, and no warning

State: fixed

Found by: a tester of the clients and connectors.

**How it showed.** Three people round six microphones on a circle of 9 cm became six files. It exited with 0, and said nothing.

**Cause.** Talkers are told apart by the microphones that they are near, and an array has no such thing. Only rooms of up to four microphones were checked, and only for files that hold two people.

**Fix.** `offline/doubts.py` checks each file of any room for two people, and says when all the microphones lie in one spot. It does not separate such a recording any better.
Comparing the files' voices failed: see [time-in-files.md](../time-in-files.md).

**Test.** `tests/offline/test_spoilt_time.py::test_microphones_in_one_spot_are_warned_of`.

**Cost.** Up to 60 embeddings for each talker of a large room.
