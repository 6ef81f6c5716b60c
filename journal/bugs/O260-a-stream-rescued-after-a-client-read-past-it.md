# O260: A resumed client never got streams that were rescued after it had read past them

State: fixed

Found by: the independent check of the promises, with seed 880003.

**How it showed.** Three clients asked for the whole history without `since=`. They got two takeovers' links while the earlier streams were only on keepers, and resumed after the next crash.
Those 201 frames were then rescued and saved. The clients never got them, and were closed with 1000. That breaks P50. The Python client had the same fault once it had left streams out.

**Cause.** The gateway takes a client to have every stream that ended before the oldest that it names. That is false of a stream that history lacked when the client read past it.

**Fix.** A summary notes when another gateway saved a stream's first frame, and is then stored at once. A resuming client that does not name such a stream is owed it, if that was after it joined.
A client without `since=` that may have had the stream and left it out is not sent it again. That is [C2](C2-A4-streams-that-a-client-never-named.md).

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_that_asked_for_the_whole_history_gets_a_stream_that_is_rescued_after_it_has_resumed` and the two after it.
The audit of seed 880003 was run again for that one room, and no client lacked a frame. Real processes do not meet the faults at the same points twice.

**Cost.** One more number for each stream in a summary. A fresh client that joined before such a rescue, and resumes without `since=`, sends the same query, and so gets that stream too.
