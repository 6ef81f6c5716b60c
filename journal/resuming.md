*Current. [Positions](positions.md) have since replaced `bookmark.py`.*

# What a resumed client is owed, and how the gateway finds out

## The problem
In the second round of audits ([audit-0.4.md](audit-0.4.md)) nine runs of ten had a resumed client that lacked a `saved`, a `groups`, an `end`, a
`same_talker` or a whole stream. An audit takes 40 core-minutes and never repeats, so none had been traced.
`benchmarks/stubbed_audit.py` now plays the audit's faults, clients, chair and checks on virtual time, around the real feed and the
real meetings. A room takes one core-minute, has 12 clients, and is the same every time. Of its first 20 rooms, 12 had a breach.

The cursor had taken the time at which a client's last frame was *published* for the moment at which it left, and had sent what it met after that.
But history is filed by time of capture, frames are rescued in any order, and a client may go on live while the archive is away. Whatever
the cursor did not happen to meet was never sent, and each case had been given a rule of its own.

## The choice
| Option | Why, or why not |
|---|---|
| One total order of events, and every client at a prefix of it | A client would have to wait for the archive before it went live. |
| More rules for the cases that were found | Six kinds turned up in 20 rooms, and they shared a cause. |
| **Hold the client's place in each stream against all that is known of that stream** | Chosen. What is lacking is found again whenever the gateway learns more. |

`bookmark.py` reads the query, and where that leaves a doubt the event is sent again. `cursor.py` holds the places. A search of the
archive runs beside the live frames: before, a client that gave only `from` got its first frame 10.8 s after its gateway's return (820007).

`groups` may be neither missed nor taken back, and `from` does not name one. So `pacing.py` makes the frames show it: a plan
goes out only once the client has had a frame that was captured after the plan before. A gateway's frames do not count until it has
published a plan, since until then its client may lack the archive.

## What else the rig and the audits found
| Where | What was wrong |
|---|---|
| Room 118 | Frames that every keeper had missed were not repeated for 1.6 s, while fetches took all the spare air, and a fault then took them. |
| Room 103 | After a mute a stream was linked to one that never had a frame. |
| Room 141 | A failed write left an early copy of a plan on one server, and history dated the plan by that. |
| Room 154 | The proxy went back to a replaced gateway that had just woken, while its successor was down. |
| Audit 820002 | An erased talker was served until the archive had been searched. The proxy now has the gateway withhold them at once. |
| `test_outages.py` | Nine more bytes in an announcement made catching up through a jam take 12 s for 9. One queue had cut the repairs' rate four times, so it now regains it by slow start. Of 11 seeds, 3 took over 11 s before, and one still does. |

## Voices after a power cut
When the gateway and every node lose power together, no voiceprint is left, so no talker was linked to their earlier stream. To keep voiceprints
on the gateway's disk would break the promise that none is stored. `failover/voices.py` embeds the journal's sound again. One run each, on virtual time:

| Without, and with | `unlinked_stream_changes` | `wrong_talker_share` | `gain_db` | `wrong_same_talker` |
|---|---|---|---|---|
| power-cuts | 14, 5 | 0.64, 0.33 | -4.1, -4.6 | 0, 0 |
| power-cuts with seed 301 and the training voices | 15, 6 | 0.67, 0.14 | -4.8, -5.1 | 0, 0 |
| stale-quorum-wiped | 3, 0 | 0.41, 0.00 | 2.6, 2.3 | 0, 0 |

Before identity kept rival hypotheses, the same change cost 6.7 dB in power-cuts, since a candidate waited for its voice to be known.
A gateway whose disk is empty has no journal, and links nobody.

## Wrong guesses
- *A replaced gateway's `saved` can be trusted to come in order from the archive, if memory holds them too.* Only a replay of memory may skip one.
- *The last summary shows whether a client lacks a plan.* A gateway that dies within 2 s of a plan has written none.

## Known limits
- If two plans are waiting when the sound goes on after a break, a client without `epoch=` that leaves between them and the next frame gets both again.
- A client that forgets a stream at its `end` misses any `saved` that follows that `end`.
- A stream of which nothing survives, not even its link, never gets an `end` (room 110). If it was an erased talker's, its moments stay (room 215).
- **A client that names no ended stream is taken for one that forgets them.** If a dead gateway's short streams are rescued just as it leaves,
  with frames of the next gateway, it is never sent them, nor a `gap` (audit 825010: nine streams). A client that gives `epoch=` is not taken so.

## The rig at 0.5

`benchmarks/stubbed_audit.py` had crashed at its start since 54df45fa, for want of two methods in its stand-in for the gateways. With those, seed 0 had no breach in two runs of about 100 s.
In a trial of more rooms, outcomes varied between runs, and some had breaches. Those were not traced, so the rig is no evidence for this version.
