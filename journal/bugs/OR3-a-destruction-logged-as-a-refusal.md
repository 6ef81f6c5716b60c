# OR3, WK48: A deletion that had destroyed sound was answered 409

State: fixed

Found by: a tester of repeated requests and links, on real processes

**How it showed.** It destroyed 153 of 423 frames, and the access log had a status that means "nothing was done".

**Cause.** 409 also stood for "some is only withheld".

**Fix.** That answer is 503 with `stands`. 202 was weighed, but a program that takes any success for "all is destroyed" would be misled.

**Cost.** A program that looked for that 409 must change.

**Test.** `tests/proxy/test_destroying.py`, wherever it asks `left_a_doubt`.
