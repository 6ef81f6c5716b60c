# ST4: A resumed client never got a nameless stream

State: fixed

Found by: the independent check of the promises, with seed 583001.

**How it showed.** With no fault, a client left just as a short stream of the past was published. It resumed with `from=` alone, and never got those 18 frames (P50).

**Cause.** The stream's publication was dated a frame's greatest age too early. So it seemed to be from before the client had joined.

**Fix.** A stream that was first published after the capture of a client's last frame is owed to it.

**Cost.** A client that forgets streams at their `end` gets such a stream again, if it left within 0.3 s of its first frame.

**Test.** `tests/gateway/test_resuming_by_frames.py::test_a_client_gets_a_short_stream_of_the_past_that_was_published_just_after_its_last_frame`.
