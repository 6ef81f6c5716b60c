# C11: A stream that had vanished never ended

State: fixed

Found by: the review of 0b20f5c, in its part on order.

**How it showed.** Faults took every copy of a stream, and its announcement. A client that had its first frames never got an `end`.

**Cause.** The cursor ignored a named stream that it knew nothing of.

**Fix.** Once keepers have had their minute, or the room closes, such a stream is ended at the client's last frame.
A stream that may only be too old for the room's summary is left alone.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_stream_of_which_nothing_survives_is_ended_for_the_client_that_names_it_once_keepers_are_done`

**Cost.** A stream id that a client has made up gets an `end` too.
