# RC5: Settling an erased talker's stream put the previous speaker in doubt

State: fixed

Found by: a tester of the record and the orders.

**How it showed.** All of the previous speaker's stream was called "an erased talker's, by its voice", in 4 of 6 meetings.

**Cause.** A verdict's search reads only its doubt's span. The previous speaker had under 2 s of speech there, so they were compared by the loose limit for a talker of a few words.

**Fix.** Only the order's own search compares voices, and it reads the whole meeting. It has the voices of the streams in doubt, so a verdict has nothing to add.

**Cost.** An order that names no stream now reads the meeting once, as any other does. A voice that is linked only later is not compared with the remarks again.

**Test.** `tests/proxy/test_what_an_erasure_names.py`.
