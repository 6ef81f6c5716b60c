*Replaced by [one-author.md](../one-author.md). Commit f312ac6 has this design.*

# Saving: keepers, and the archive behind them

## The problem
A frame is saved once two nodes have synced it and the archive has it, within a second, for 125 frames a second, on a
channel that is already two-thirds full and with nothing on the live path. `docs/internals/saving.md` is the result;
`gateway-failover.md` is about the part that touches the live path.

## Four keepers, who overhear
The radio charges a datagram once, however many hear it. So keepers listen to the heads' frames and the references'
signals, and the gateway announces only labels, the digest and a 64-bit hash of the audio. All four sync everything, and
the first two to say so are the two in `saved`. That is twice the disk that the promise needs, and it buys a lot: no
failure detector stands between a dead keeper and the next `saved`, and a copy has to be made again only if three of the
four go before the archive has the frame.

Lively room, LibriSpeech, virtual time, 2% loss:

| | |
|---|---|
| Announcements | 82 to 95 kbps |
| Echoes | 97 to 105 kbps |
| Reports of syncs, and musters | 30 kbps |
| Capture to `saved`, p50 / p99 | 380 / 540 ms |

Answers are bit masks over the latest announcements, so a lost one is made good by the next. Otherwise each of the
gateway's spells of loss, which take all four keepers' answers together, would cost a retry and half a second.

## Wrong guesses
- *A keeper that is replaced has lost its copies.* True if it fell silent. But when the archive is away for ten minutes
  all four fill up together; their copies were then made again on four others, which filled up at once, and so on round
  the room. A relieved keeper now goes on vouching for what it holds, so a long outage spreads over the nodes.
- *New frames should go before old copies.* Saving goes in order, so while the gateway was catching up, one copy that
  never got its turn on the air stopped every `saved` for good.
- *On a narrow channel, send every signal more coarsely.* At 150 to 240 bytes a block, 95 degraded frames matched their
  microphone by only 4 to 12 dB. Any signal may become a frame, so none may be that coarse.

## The archive
One JetStream stream a room, three replicas, `sync_interval: always`. A batch holds the same events that clients get,
with PCM, so reading it needs no codec. Each also holds a checkpoint, so a new gateway needs one message (for its
clients it reads [some more](../front-door.md#resuming)). The only
operation is "append if the log still ends here, and tell me how it ends now". That one call is the fence between
gateways, the retry after a lost answer, and the way a log that has shrunk is noticed.

`groups` and `end` are published only once they are in the archive. Otherwise a successor on the other side of a
partition could publish a lower epoch, or go on with a stream that a client has seen end. They come a quarter of a second
later for it, and wait while the archive is away.

On real servers (2.15.1, one machine, one run each), after wiping a follower, restarting it and killing the leader:

| The leader is killed | Writes go on after | Lost |
|---|---|---|
| 5 s after the restart | 5.6 s | nothing |
| 0.5 s after | 7.1 s | nothing |
| at once | not within 25 s; 5.4 s after the leader's return | nothing |

We had expected the one full copy to win an election with the empty server's vote. It does not, which is the safe side
to err on: an empty server cannot know what it once acknowledged.

## The two fault scenarios
LibriSpeech, one run each. The real runs (`9e224e3`) ran side by side on a machine with other work on it, where slow
heads alone degrade several percent of frames. The virtual ones are from just before `e58c6e2`.

| | crashes, virtual | crashes, real | partitions, virtual | partitions, real |
|---|---|---|---|---|
| Broken promises | 1 `never_worse` | 1 `never_worse` | 4 `order_degraded` | none |
| `saved_share` | 1 | 1 | 1 | 1 |
| `gain_db` | 10.2 (11.9 with no faults) | 7.4 | 2.2 | 0.6 |
| Late; degraded | 0.2%; 1.7% | 0.9%; 4.9% | 7.8%; 12.9% | 10.5%; 23.8% |
| `recovery_s` | 0.9 | 3.7 | 2.3 | 2.9 |
| `gain_after_fault_db` | 9.6 | 3.6 | | |
| Ghosts; stream changes | 0; 0 | 0; 0 | 0; 0 | 0; 0 |

The four `order_degraded` were coarse fallbacks on the narrowed channel. After the codec's rule was changed (`07016ca`),
28 s of that fault gave none. The gateway's process used 0.24 of a core, and each archive server 0.02.

## Known limits
- A gateway cannot start while the archive is away, since it takes its term there
  ([why it must](gateway-failover.md#why-a-gateway-does-not-start-without-the-archive)).
- If all three servers lose their disks, the running gateway can restore only its own last five minutes. What a
  predecessor wrote comes back only if the gateway is lost at the same time, and its successor finds it on the keepers.
- While the archive is away the gateway holds every unsaved frame in memory, still coded.
- Keepers hold their shelf in memory too (about 4 MB a minute), since a station reads its disk only at boot.

## A refusal that settled nothing

`test_of_two_writers_only_one_is_taken_even_across_a_frozen_leader` failed once: neither writer's answer showed the log
one batch further on. The adapter reported the log's end after any refusal, though another write might still be on its
way into it, or the answer come from a leader that had just thawed. Which it was that time is not known. Now a log that
has not moved on is no answer, and a shorter one must be seen twice. In 80 more runs that assertion held. Two of them
ran into a timeout, which in the one that was traced was the test's own first question going unanswered before any fault.

That rule had a hole, found by reading and then reproduced on real servers (`tests/archive/test_wiped_log.py`). If the
whole log is lost and a successor refills it, a replaced gateway never saw the same length twice, and so never learned
that it was replaced; and when the new log reached its old position, its offer was taken. Now any two shorter answers
in a row are believed. The second half needed no such rule, only a gateway that slept through the refilling: compare-and-set on
a position cannot tell one log from another. A log cannot be lost without breaking every connection, so after any
unanswered offer a gateway now only asks, and sees whose batch is last, before it offers again.
