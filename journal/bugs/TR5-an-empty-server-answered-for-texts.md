# TR5: An empty server answered for texts

State: fixed

Found by: a tester of transcripts, with real processes.

**How it showed.** One server was down while a line was taken out. Then a second got a new disk, and the third was off. A guest read the line, in a transcript that was called whole.

**Cause.** Any two replies counted as a majority.

**Fix.** While a server or its store is silent, both others must be sure of that time, and must not have restarted during the reading.

**Cost.** With one server silent, and another restarted and not yet compared with it, older transcripts can be neither read nor corrected. Start the third, or an empty one in its place.

**Test.** `tests/archive/test_kept_corrections.py::test_a_server_with_an_empty_or_old_disk_does_not_answer_for_a_silent_one`
