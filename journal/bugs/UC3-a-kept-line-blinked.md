# UC3: A kept line of an erased talker's stream blinked, and its sound stopped

State: fixed

Found by: a tester of the clients

**How it showed.** The guest's and staff's pages made its row anew every 4 s, so a longer line could not be heard to its end.

**Cause.** At each poll the page dropped every line whose stream's talker was erased.

**Fix.** It drops them only if the transcript was asked for before that erasure was known.

**Cost.** None.

**Test.** `tests/proxy/test_after_a_correction.py`, in Chromium.
