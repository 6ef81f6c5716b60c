# N69: A deletion was called done while a step of the clock had dated the meeting's sound into the next

State: fixed

Found by: a tester of M70's fix.

**How it showed.** In M70's story, once a gateway had answered, the first meeting's deletion got 200 and took none of its 612 frames. They lay in a doubt of the next meeting, which named no other.
A person who chose to keep that would have served the deleted meeting.

**Cause.** A deletion looked only at its own meeting's doubts.

**Fix.** Such a doubt notes from when the time was only reckoned, and says that it may hold an earlier meeting's sound. While it stands, erasing from a meeting that closed in that time is answered with 409,
and the command that settles it.

**Test.** `tests/proxy/test_old_folders.py::test_a_deletion_is_not_called_done_while_the_next_meetings_doubt_may_hold_its_sound`.

**Cost.** An erasure in a meeting's file has one more field.
