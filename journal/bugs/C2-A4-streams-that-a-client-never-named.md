# C2, A4: A resumed client was never sent whole saved streams

State: fixed

Found by: the review of 0b20f5c, in its part on order, and in its check of the promises.

**How it showed.** A client came back, missed a stream that had begun and ended meanwhile, and was closed with 1000.

**Cause.** `from=` names only frames, and the gateway guessed the rest. It took a client that named no ended stream for one that forgets them.
It took the oldest named stream for the moment of joining, even if the client had gone live without its history.

**Fix.** A client says when it joined (`since=`), and whether it has left streams out (`forgot=`). It is then owed every stream that it does not
name, and presumed to have no link or `end`. The Python client does so. If it has left streams out, it is still owed all since its last plan, and
drops what it has had. For older clients, an empty `from=` waits for the archive, and a stream is not
taken for forgotten if it ran while the client was missing an earlier gateway's frames. An earlier gateway's takeovers are
sent again, since a link may be rescued after its frames.

A client that gives neither `since=` nor `epoch=` waits for the archive if a gateway that it never met may have led, and no takeover shows that it had kept up.
It is also owed whatever a gateway began after frames of that gateway's which it lacks.

**Open, and no fix is possible:** a stream is rescued after a client without `since=` has read past it ([O260](O260-a-stream-rescued-after-a-client-read-past-it.md)), and that client may have left it out.
It may if it names 32 streams, or if the stream has ended and it gives no `epoch=` and names no ended one. Its query is then the same, byte for byte, as that of a client which had the stream live and forgot it.
Any answer repeats for one or skips for the other. Nor can it be made to wait, since a keeper may return after any time.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_that_asked_for_the_whole_history_gets_it_after_a_reconnection` and
`test_a_client_gets_a_stream_that_was_rescued_while_it_was_away`. Also `test_a_client_gets_the_only_stream_of_a_gateway_that_it_never_met` and the one after it.
The expected failure is `test_a_client_gets_a_stream_that_had_ended_and_is_rescued_after_it_has_read_past_it`.

**Cost.** Two parameters and one event, which only a client that asks is sent. A resume with `since=` repeats up to 256 links.
An empty `from=` without `since=0` gets no live sound while the archive is away. Nor does `from=` alone, after two restarts in a quiet room or one that no node remembers.

## After 0.4

One answer cannot suit both clients, but the two mistakes are not alike: a client can drop a repeat, and cannot notice a loss. So a stream that was rescued since a client joined is now always sent to one that does not name it.
A client that names the 32 streams that finished last, as it is asked to, gets no frame twice unless over 32 others finished between that stream's end and its rescue. `since=` removes that too. The expected failure passes.

A first frame that is merely saved again counts as rescued too. In seed 583001 a client that had joined fresh was so sent two streams from before it came, which the audit took for a gap. It lacked nothing that it was owed.
