# KN9: A client that resumes while an erasure waits gets no live sound

State: fixed

Also: KN11

Found by: [the independent check of the promises](../promise-checks.md), with seeds 930001 and 950001.

**How it showed.** While an erasure waited for the archive, clients that lacked over 11 s were closed with 1013 again and again. Live clients get `unsure` gaps for sound that is fetched meanwhile, and must ask again for what the search spares.

**Cause.** A stream comes in order, and its past is withheld until it has been searched. So its present can follow only a gap, which would lose the client the frames that are spared.

It took no fault: at every erasure the two or three frames in flight became `unsure` gaps, in every stream. In seed 582002 that broke P7, P28 and P50.

**Fix.** No gap stands for a frame that a search may spare. The client's place stays before it, and the feed reads on when the search has ended.
Once such a stream has a frame from after the order, the gateway ends it, and its talker goes on in a linked one, which waits for nothing.
With `from=` alone, later frames would hide that a client lacks a stream of which it has had nothing. So it gets an empty `gap` there, which makes it name that stream.
That replaces the wait of 15 s, the rule for who gets 1013, and [the rule for stray `saved`](KN11-a-saved-after-a-gap.md).

**Cost.** While a client is connected, each erasure gives every talker a new stream id, and so ends plain PCM of the old. The frames around the order come late. In a room that has closed, a client waits for the search.

**Test.** `tests/gateway/test_searched_streams.py`, and the first six of `tests/gateway/test_door.py`.
