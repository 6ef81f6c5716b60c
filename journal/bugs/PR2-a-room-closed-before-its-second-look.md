# PR2: A lab's room told its clients that they had everything, and then found more speech

State: open

Found by: [the independent check of the promises](../promises-0.5.md), with seeds 751001 and 751003.

**How it showed.** In four rooms, every client was closed with code 1000, and from 2 to 18 s later the gateway stored more nameless remarks: eight in all, of 125 frames. No client had them. The archive does.
Two of the rooms were short of processor time. The other two had had a long outage or jam.

**Cause.** A gateway that must exit gives up on the record after 3 s in which no stream has got on and no more of the coordinator's log has been read (`_LAST_WORDS_S`). A second look that waits, or that finds nothing for a while, is neither.
The gateway then closes its clients, but looks on for as long as the run lets it live. Only a lab's room closes so. A true meeting is not called saved until the look is over.

**Tried.** Counting each newly settled slot as progress does not pass the test: after a jam the look has not begun within the 3 s. Waiting for the look itself would make every run that ends in a jam or a shortage longer,
and the lab stops waiting after 10 s with no event ([Q605](Q605-no-close-after-a-long-run-of-faults.md)).

**Test.** `tests/gateway/test_found_by_the_promise_check.py::test_a_labs_room_does_not_close_before_its_second_look`, an expected failure. The room closes after 5 s, and is settled after 14.
