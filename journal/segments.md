*Current.*

# The archive: a union of immutable segments, filed by time

## The problem
The archive was a log that gateways replicated to three servers by our own quorum rule ([replaced/archive.md](replaced/archive.md)).
An attack that scheduled one request at a time, with at most one server losing writes, lost a confirmed batch in 67 runs
of 135,000 and stopped the log for good in 11. A log needs agreement on what is at each position, and agreement assumes
that a disk keeps what it synced. etcd and PostgreSQL, given a stale majority, kept 45 of 125 confirmed writes.

Once each stream has one author, a frame has one content, and there is nothing left to agree on. So the archive became a
set that only grows. A server can lack a segment, but cannot contradict another. The prototype showed that much. It
kept the name of every segment and every frame in the gateway's memory, and had no deletion. The question here was the index.

## Options for the index

| | What grows | Measured |
|---|---|---|
| A name for each segment, as one subject each | The server's index of subjects, and every listing | 236 MB on each server after 7 days of one room |
| A subject for each 15 s of **capture** time (chosen) | The same index, 60 times more slowly | 204 MB after 365 days; 57 MB after one |
| A subject for each 15 s of **writing** time | As the last | Not built |

`benchmarks/archive_year.py` measures the first two, with ten hours' use a day. Filing by the time of writing keeps the
order of publication, which resuming likes. But keepers may offer a frame hours late, so erasing a minute would mean
reading everything after it. The log guessed that ten minutes were enough. Filed by capture, a frame has one page, and
erasing, exporting and dropping repeats are exact and local. The price is in resuming: a notice and a frame on either
side of a page's end can come out of order, and the cursor allows for it.

| One room, real servers | 1 day | 30 days | 365 days |
|---|--:|--:|--:|
| The gateway's memory for the archive, at most (without its 32 MB of spare segments) | 5.4 MB | 5.4 MB | 5.5 MB |
| A new gateway's first answer | 33 ms | 35 ms | 32 ms |
| Reading the last 2 s | 21 ms | 24 ms | 28 ms |
| Reading, and deleting, a page from the middle | 11, 91 ms | 17, 137 ms | 21, 120 ms |
| Comparing the servers, in the background | 0.8 s | 1.0 s | 4.0 s |
| A server's start | 0.4 s | 0.4 s | 1.6 s |

One run each, on a busy machine. Old pages held one small segment, since a real year is terabytes. What a server needs
for that many files has not been measured.

## Smaller decisions
- **A label in each message's header.** A consumer that takes only headers lists a page without its audio. Servers are
  compared by labels, and a gateway learns what is saved from them. Older pages are compared by their counts alone.
- **A summary every 2 s, of what was already confirmed.** It shows holes at the ends of streams. It also tells what had been
  `saved` when a client left, so a client that names only frames is sent every `saved` that it missed.
- **Deletions are immutable notes too.** In one record of state, 18,000 tombstones would fill a NATS message, and erasing
  one talker makes thousands.
- **A reader repairs before it passes a `saved` on.** The union includes writes that reached only one server.
- **Saving asks nothing of a restarted server; only reading does.** A server is *sure* of a page or not
  ([docs/internals/archive.md](../docs/internals/archive.md#how-it-is-kept)). That mark is a claim about one disk, and decides only whether
  to wait for a silent server. Where the log stopped saving until a stale majority's third server came back, this goes on.

## The attack
`tests/archive/adversary.py` runs two writers, their scrubbers, two readers and a deletion against each other, one request at
a time. Requests and replies are lost or delayed, links are cut, and servers come back with any disk. In half of the runs
only one server loses writes, and nothing confirmed may be lost, nor any frame called damaged. In the rest all three may.
It found no loss at any stage, but it did find these:

| Runs | What happened | The mend |
|---|---|---|
| 33 of 300 | Two equal summaries had one name and different labels, so the servers never became alike. | The name includes the time. |
| 9 of 3,000 | A hole in one page was believed on the strength of the next page's listing. | A hole's own pages are searched, on servers that are sure of them. |
| 1 of 12,000 | That search brought newer frames, and with them a new hole that nobody searched. | It brings only frames of the hole. |
| 1 of 12,000 | A summary named a frame that only one server had taken, so its absence looked like damage. | Lone copies do not count. |

After those, none of 40,000 fresh runs failed. `tests/archive/storm.py` holds three real servers to the same rules, while
they are killed, frozen, rolled back and wiped.

## Cutting the power
Four virtual machines ran `benchmarks/power_cuts.toml`: two rooms, of 48 and 16 nodes, on LibriSpeech. One machine had the
nodes, the radio and the proxy. Two had a gateway of each room and an archive server, and the last only a server. A cut
dropped every write that was not synced. In a silent cut the machine's packets were lost first, so that no connection was reset.

| Run | Cuts | Takeovers | Frames on time again after | Slowest `saved` | Broken, apart from never worse |
|---|---|--:|---|--:|---|
| 1, before 49d95b5 | The first gateways' machine, silently and for good | 1 | 2.3 s | 4.2 s | none |
| 2, 47a8d86 | Each of the three in turn | 2 | 2.0 and 2.2 s | 4.4 s | One `saved` never came; 56 frames came late and unmarked |
| 3, 9352244 | Each of the three in turn, silently | 3 | 2.0, 2.5 and 2.0 s | 4.7 s, and 21.9 s for one frame | none |

No saved frame was lost, and the archive had every live frame. The one slow frame was its gateway's last, and was saved when
that machine came back. In run 2 the cursor most likely dropped a recovered `saved` that came out of turn: a test shows
that bug, and it was mended before run 3. The late frames were two stalls of up to 0.5 s between one gateway and the client,
before any cut. They were not traced. Never worse was broken by 6, 16 and 9 frames.

## Wrong guesses
- *A gateway's clients can wait for a silent server, as an export does.* With one server dead for good and the other two
  restarted, the audit's clients got nothing more. Now only the stream with a hole waits.
- *A plan with no missed frame before it may be one that the client has had.* The missed frames were often not saved yet.
  The cursor now also counts those that a link or a summary shows to exist, but only if history has the client's last
  frame. Guessing that frame's time from its capture is unsafe: an overloaded gateway publishes late, and an epoch could fall.
- *A client can go live first, and get the earlier gateway's events when the archive is back.* Only until it leaves again:
  its last frame then says that it has had everything before. Of 120 random stories of takeovers and outages, 21 missed
  frames, links or plans that way. Now only a client that could still ask for what it lacks goes on without the archive,
  and none of 1,000 stories loses anything (`restless` in `tests/gateway/test_resuming.py`).
- *A standby knows what the archive holds, since it looked at the start.* It looked once, and the leader wrote on.
- *Ten seconds are enough for the keepers to fill a hole.* Not after a long outage of the archive. The wait now runs from
  the last frame that they gave.
- *This would be less code.* The archive grew by about 700 lines. Agreement went, but putting events in order, and telling
  a hole from a write in flight, moved from the writer to every reader.

## Known limits
- With one server silent and another not sure of a page, a reading can end early. It has a false `gap` only for a
  live client, and only once the room has closed.
- Two servers that each lack a different segment of an old page have equal counts. Only the periodic scrub finds that.
- A room can have about 40,000 deletions, of any size each, before their names fill the record of state.
