# Every query is translated into one position

Current. It refines [what a resumed client is owed](resuming.md).

## The problem

The feed worked out what a client had from six parameters, as it went along, and asked in 31 lines of the feed and the cursor which of them the client had given. Three bugs were left, of which the second still is:

| Bug | What was guessed |
|---|---|
| [XK2](bugs/XK2-a-client-joined-under-a-wrong-date.md) | That a date means the same to every gateway |
| [LJ1](bugs/LJ1-a-late-joiner-got-an-earlier-stream.md) | That whoever lacks a rescued stream is owed it |
| [KN26](bugs/KN26-a-client-waited-while-others-were-served.md) | That a client with only `from=` cannot go live without the plans |

## Options

| Option | Why, or why not |
|---|---|
| Refuse a query without `since=` and `epoch=`, and delete every guess | It would delete about 450 lines. But bare `from=` is documented, and is all that the interface asks of a client. |
| Send all links and ends as state to every client, as to one with `since=` | It deletes about 30 lines. But only a `saved` may come twice, and a bare client would get each old `end` at every resume. |
| An opaque token | A query with `saved=`, `epoch=`, `since=` and `term=` is already the position. A client of two proxies, or a proxy that splices, must be able to read it and move it on. |
| Take the plans that a client has had from its frames' epochs, and delete the pacing | A gateway sends frames and no plans while the archive is away, so a frame's epoch proves nothing. |
| **Translate the query, and let the feed know only the position** | Chosen. |

`translator.py` makes a `Position` and a `Pace`. The position says what is owed. The pace is the half that cannot be a position: a client that will again say only `from=` must be sent its events so that its frames show what it has had.

A start is a range of terms and a place. `joined` names its term, and every stream of a later one is owed. Without `term=`, the earliest term among the client's streams and its epoch stands in.

**It is not always once.** Memory gives a position at once. If that is not final, the archive is asked before anything is sent. Only while the archive is away does a client go by the first position, which the final one then replaces. To wait for the final one would stop every client for the whole outage.

## What went, and what came

Conditions are each `if`, `while`, `and` and `or`.

| | Lines before | After | Conditions before | After | Lines that ask what kind of client, before | After |
|---|--:|--:|--:|--:|--:|--:|
| Feed and cursor | 867 | 679 | 339 | 241 | 31 | 0 |
| Reading the query, and pacing | 246 | 825 | 79 | 213 | 19 | 36 |
| All | 1,113 | 1,504 | 418 | 454 | 50 | 36 |

**The whole grew, where a review had expected it to lose 500 lines.** The guesses about bare clients are all still needed, and have only moved to one place. The rest is the fixes, and code that is no longer squeezed. The table counts about 45 lines for LJ1, which have since gone.

These are gone: the bookmark, which three callers changed in turn; placing a client again in the middle of a reading; the pacer's second mode; the stricter wait for a client without `epoch=`; and the choice, by kind of client, of which `saved` may come late.

## The comparison

This was made with the empty gap that [was later taken back](#the-late-joiners-hole). The feed of f19b7a90 and the new one were given the same queries at the same time, in 40 drawn rooms with takeovers, outages of the archive and late rescues. There were seven kinds of client, each both fresh and from the start.
Of 1,652 queries, 1,648 got the same set of events. Four also got an empty gap. None got less.

`tests/gateway/test_drawn_clients.py` judges by the room's history instead. Of 320 clients in seeds 0 to 39, each run once:

| | f19b7a90 | With the empty gap |
|---|--:|--:|
| A missed or repeated frame, a missed `saved` or plan, or an epoch that fell | 0 | 0 |
| A hole before the client's start | 6 | 2 |

Those holes are LJ1. The test runs the first 12 seeds. Neither rig has erasures or split rooms, which the older tests cover.

## The late joiner's hole

[LJ1](bugs/LJ1-a-late-joiner-got-an-earlier-stream.md) can be closed only if a late joiner and a reader of the whole history come to send different queries. Only the first and the last of these were built.

| Option | Why, or why not |
|---|---|
| An empty gap makes the reader name the stream, and nobody else is sent it ([the patch](positions-empty-gap.patch)) | A reader that ignored the gap lost the stream: all 37 frames in the test. No released version did that. |
| An empty gap makes the late joiner name the stream at its end | To ignore that gap is safe. But the query then says that the client was there when the stream ended, so it is owed all that came after, with other holes. |
| The reader gets no later frame until the stream is rescued | It would wait for a minute where it now goes on, and a keeper may return later still. |
| The late joiner is sent the successor from its first frame | A live listener would begin with a backlog of any length. |
| **Send the stream to both** | Chosen. It breaks no promise, and `since=` avoids it. |

## Wrong guesses

- *Until the archive has been asked, a client should be owed only this gateway's streams.* It then waited for the archive if a stream had begun in the dead gateway's last second: 28 of 100 stories. It is now owed any stream from its first frame, since no later answer can be more than that.
- *Every client names a stream after a gap.* The reference asks it to name only those of which it has had a frame.
- *The empty gap can go with the takeover's link.* The link may leave before anything is known of the earlier stream. The gap had to go with the successor's first frame.
- *A clock can be set back past frames that a client has had.* [The calendar](calendar.md) forbids that, so only the date of `joined` can be wrong.
- *KN26's earlier attempt was unsound.* Its one failure was a fault of the pacer.
