*Replaced by [segments.md](../segments.md). Commit f312ac6 has the quorum log, and its scripts in `benchmarks/`.*

# The archive: three independent replicas

## The problem
In 0.2 a room's log was one JetStream stream, replicated by JetStream's Raft. Six faults were known:

- A server that lagged and one with an old disk made a majority, and 1,027 saved frames were lost.
- One flipped bit on one server hid a batch whenever that server led, and nothing repaired it.
- An undecodable batch hung readers. As the last batch, it stopped every gateway.
- With one server dead, keepers released nothing, and filled.
- History closed at a deletion.
- Deleted audio stayed in the gateway and on the keepers.

## Options for the stale majority

**Keep Raft, remember the position elsewhere, and wait for all three.** This was the plan. We tried its last step first
(`benchmarks/raft_stale_quorum.py`, nats-server 2.15.1): 125 writes are confirmed, the two stale servers start, and then
the intact one. In 6 runs of 6 the stale pair said 45. The intact server could not be made leader in 15 s, and a stream
is read through its leader, so its 80 batches were out of reach even with no write in between. Raft assumes that a disk
keeps what it synced. Waiting would have told us of the loss, and not undone it.

**Keep Raft for order, and store a second, unreplicated copy on each server.** Not built. It has the same rule to get
right (when may two restarted servers be believed?), and it keeps a Raft group and a metadata group that roll back too.

**A spool on the gateway's disk.** Not built. It passes the known scenario only because that gateway keeps its disk.

**Independent servers, written by the gateway.** Chosen. Each server is still JetStream with `sync_interval: always`, and
gives us storage and compare-and-set. It goes against our rule of writing no consensus protocol, so we kept to the least
that would do: write-once positions and a majority, as in CORFU, with no ballots and no leader, in about 200 lines. Which gateway
may write is decided, as before, by terms. The price of having no ballots is that two writers who saw different servers can
leave a tie that only the third can break; the log then stops and says so.

The loser is the code before b5a38df.

| | Raft (0.2) | Independent |
|---|---|---|
| Saving stalls when a server dies | 4 to 9 s if it led | no election; one timeout of 1.5 s if it freezes |
| A replica can be read, compared and repaired alone | no | yes |
| The explorer runs | a list that stood for the archive | the real quorum log and scrub |
| Who catches a server up | the servers | the room's gateway, or `micmesh archive scrub` |
| The gateway sends each batch | once | three times, and reads it back from each |

## The fault scenarios
Real processes on an idle 8-core machine, LibriSpeech, one run each.

| Scenario | Broken promises | `saved_share` | `recovery_s` | `saved_p99_ms` |
|---|---|---|---|---|
| stale-quorum | none | 1 | 1.4 | 25,700 |
| stale-quorum-wiped | none | 1 | 2.8 | 20,000 |
| archive-rolled-back | none | 1 | 1.5 | 5,500 |
| one-archive-server-dead | none | 1 | 0 | 520 |

These are of d2a0f66. An earlier set, just after b5a38df, also broke nothing and saved everything, and recovered in 2.0,
4.0, 1.7 and 0 s. In the first two, saving waits 25 s for the intact server, as it must.

With one server dead for eight hours of virtual time and stubbed sound (`benchmarks/long_outage.py`, just after b5a38df):

| Room | Frames | Late | Lost | Slowest `saved` | Fullest node's disk |
|---|---|---|---|---|---|
| 6 nodes, 2 talkers | 900,739 | 559 | 0 | 1.9 s | 1.9 MB |
| 8 nodes, 4 talkers | 1,801,456 | 1,144 | 0 | 1.8 s | 3.6 MB |

## Smaller decisions
- **Keepers release on a majority, always.** Holding on while a server is dead, and releasing only when nearly full, needs
  a second mark in every `ReplicaSet`, and buys seven more minutes in an outage that lasts days.
- **A subject for each page of 16 batches,** not for each batch, since a server indexes subjects in memory.
- **Three streams a room.** Repaired copies go apart from appends, so that the last append is always the head. The state
  goes apart so that retention does not expire it.
- **Tombstones are repeated on the radio for ever,** 30 to a datagram, one datagram in 2 s. A node needs no memory of them
  and no request, and one that was off for a month is treated like any other.
- **A keeper keeps a deleted frame's place,** as a lost frame. A hole would stop recovery at that frame.

## Wrong guesses
- *Two servers with no trace of a room mean a new room.* Or two that were wiped while the third was paused: a replaced
  gateway began a second log there. Now the nodes must know of no log, the gateway must have no journal and never have
  seen the room on any server, and a server with another log is never written.
- *The nodes' word for the position is enough if one server reaches it.* Their word is half a second old, and an `end`
  confirmed in that half second was on the silent server alone. On hearsay, both servers must reach it.
- *After a rollback the keepers restore everything.* They restore frames. Streams then ended a second time, later, and
  `groups` went back. The nodes now carry the last ends and the highest epoch.
- *A gateway may refill two wiped servers without the third.* Half refilled, they had votes, and a successor went on from there.
- *A tie between two last entries can go to the later server.* Once in 1,500 seeded races of three writers
  (`tests/archive/test_quorum.py`), the third server had broken the tie the other way and was then wiped. The log now stops:
  of 9,000 races none disagreed, 77 stopped at such a tie, and in 2 a reader waited for a server that was ahead.

## Known limits
- A batch in the middle of the log that every server has lost is not fetched from the keepers; only the end of the log is.
  The running gateway fills such a hole only until all three have read the batch back.
- With retention on, the search by time takes a page that is lost on all three servers for the expired past.
- A pass of the scrub takes half as long as the room was recorded.
- An archive of 0.2 cannot be read.
