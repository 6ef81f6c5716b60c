# LJ1: A client that joined late was sent an earlier stream, and so had a hole

State: open

Found by: [the independent check of the promises](../promise-checks.md#seeds-592001-and-592002), with seed 592002, and traced by a review of the open bugs.

**How it showed.** A client with only `from=` had holes of 26.7 and 23.6 s in two talkers. It had joined their streams in the middle, and was later sent the streams that those had taken over. Nothing that it was owed was missing.

**Cause.** It is sent any stream that was rescued after it had joined. A client that reads the whole history needs such a stream, and sends the very same query. A client with `since=` is not affected.

**Why no answer serves both.** Let a gateway die before it has saved any frame of a stream. One client reads the whole history, and another joins the successor 26 s later. Both name only the successor, at the same seq, with the same `saved=` and `epoch=`. Then the first stream is rescued.
To send it gives the late joiner old sound and then a hole. To withhold it loses the reader's sound. To fill the hole repeats frames that the reader has. The first loses nothing and repeats nothing, and [the reference](../../docs/reference/live-api.md) counts a rescued stream as one that began at its rescue. So it is sent.
This holds for the queries that clients send today. It does not show that no design could make them differ.

**A second reader could not break that,** and sharpened it. A client with only `from=` names the last seq that it has had of each stream, and the server keeps nothing of it across a restart. So the two queries can differ only if one client has had a frame that the other lacks, of a stream that the other does not name.
Before the rescue no such frame exists. That leaves a made-up stream for one of them, or stream ids that differ by client. Either would break a promise for every client, to spare one an earlier stream.

The proof is narrower than the bug, though. It needs the rescued stream to be the first with any frame in the reader's history. Otherwise a reader that gives `epoch=` names an older stream, and a late joiner does not.
The translator could use that. It was not built: it would be one more guess, wrong for a reader whose older streams were all erased, and that reader would lose sound.

**A fix that was taken back.** The reader was first sent an empty gap, so that it would name the stream, and a client that named only the successor was not sent it. That closed the hole, unless the successor had been rescued too.
But a reader that names only the streams of which it has had a frame, as the reference has always allowed, then lost the whole stream. [Positions](../positions.md#the-late-joiners-hole) has the other options.

**Test.** `tests/gateway/test_positions.py::test_a_stream_that_is_rescued_after_a_client_joined_its_successor_leaves_it_no_hole` and the test after it are expected failures for clients without `since=`.
`tests/gateway/test_positions.py::test_a_reader_of_all_that_names_only_its_frames_gets_a_rescued_stream_though_a_late_joiner_asks_alike` shows that the two queries are the same, and failed with that fix.

**Why it stays open.** For the queries that clients send today, the argument above leaves only a guess that can lose sound. Nothing more was tried.
