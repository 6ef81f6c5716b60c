# UC1: Taking a moved line's words out put its sound back in the wrong talker's files

State: fixed

Found by: a tester of the clients

**How it showed.** A line of Ada's stream was given to Ben, and emptied. The export had its 3.1 s in Ada's files and turns.

**Cause.** `whole_transcript` dropped lines with no words before the export made its moves from them.

**Fix.** It keeps those that have a talker of their own, and only the texts leave them out.

**Cost.** None.

**Test.** `tests/proxy/test_after_a_correction.py`
