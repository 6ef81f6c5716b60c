# N403: The Python client never got the `saved` of streams that it had left out

State: fixed

Found by: a tester of the core, with real processes.

**How it showed.** Over 64 streams finished while the archive was off, and the client then reconnected. It never got the `saved` of 345 frames. That breaks P50.

**Cause.** To keep its query short, it names no more than 64 finished streams, and had no other way to ask.

**Fix.** It says from when it lacks them, with `unsaved=TIME`. The gateway sends every later `saved` of the streams that are not named, and the client drops those that it has had.
It asks only if most of the streams that it names are unsaved too, and stops once 128 later ones are saved, since an erased or lost frame never gets a `saved`.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_gets_the_saved_of_streams_that_it_had_to_leave_out_while_the_archive_was_away` and the one after it.

**Cost.** One more parameter. Such a resume reads the outage from the archive again.
