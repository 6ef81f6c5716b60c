*Replaced by [one-author.md](../one-author.md). Commit f312ac6 has this design.*

# When the gateway dies: wait for two echoes, or not?

## The problem
"What a client got live is what is saved", even if the gateway is then killed and comes back with nothing. The archive
is 0.2 s behind at best and 9 s behind when its leader dies, so someone else must know each choice. The plan was to
announce a choice to the mesh and tell the client in the same breath. But an announcement is only a datagram: it can be
lost, dropped by a full channel, or sent into a one-way partition. The successor then fetches that slot again, too late
for the head's frame, and saves a degraded version of a frame that a client already has.

## The options
| | Delay p50 / p99 | Degraded | Late | `gain_db` | Schedules with a broken promise |
|---|---|---|---|---|---|
| Publish on announcing (`2a21ee5`) | 164 / 207 ms | 0.06% | 0 | 7.50, 8.49 | **47 of 200** |
| Publish on two echoes | 175 / 232 ms | 0.51% | 0.29% | 7.05, 8.39 | 0 of 200 |
| The same, choosing an overdue frame unseen (kept) | 175 / 224 ms | 0.06% | 0.02% | 7.49, 8.15 | see below |

Sound: the lively scenario with LibriSpeech, seeds 41 and 42, 60 s each on virtual time, shares averaged over the two.
Frames were then 32 ms older when made than they are now, the guard was an early one, and
a room's gain moves by about 0.3 dB when anything shifts its timing, so read the shares
and not the gains. Promises: `micmesh explore`, seeds 0 to 199, a little earlier, on `2a21ee5` and its parent.

So safety costs 11 to 12 ms of delay, about 200 kbps of air with all the rest of saving, and no gain that we can measure.
On a machine so busy that heads are slow, those 12 ms also come off the time that a head has.

It did not start out so cheap. The first comparison was 186 against 173 ms, 1.9% degraded against 0.2%, and a whole dB.
Nearly all of it had one cause: about once a second the gateway is deaf for 25 ms or more, just as the frames come.
Asking for them again and then having them echoed is two round trips, and both queued behind the next slot's signals.
Sending signals in turn shortened the queue (second row). Then the two round trips were made one: the keepers have
overheard the frame that the gateway missed, so it chooses "the frame for this stream, slot and epoch" unseen, and the
echoes come in with the frame itself (`gateway/choosing/unseen.py`).

## Thought through and not built
- **Commit in advance** to the head's frame for every slot, and publish without waiting. A successor must then adopt
  frames that no gateway ever emitted, and call them on time, after every crash. The echo has the same doubt, but for
  12 ms and not for a slot or two.
- **Publish at once while both the radio and the archive look healthy.** It fails if both go bad within a quarter of a
  second and the gateway then dies. That is rare by chance and easy on purpose.
- **One echo.** Then the gateway and that one keeper must not die together, and a successor must hear every keeper. With
  two echoes of four keepers it need hear only three, and any two keepers can die with no delay to the stream.
- **Every node hears every choice**: 60 receivers in place of 4, for some 50 datagrams a second.

## Wrong guesses
- *An unanswered announcement should be sent again, with its audio.* The first whole-room run had a second of late frames
  every five, at 4,700 kbps: a long queue looked like loss, and each retry lengthened it. Loss is nearly always at the
  gateway itself, so it now sends an empty announcement to have the cumulative echoes repeated, does so only after a
  lull on the channel, and sends audio only to keepers that have shown that they lack it.
- *Allow for the mean round trip plus twice its spread.* That was 35 ms, because some echoes queue behind signals, so
  fallbacks were chosen at 207 ms. The median, which is what a fallback meets, is 12 ms.
- *A successor can just ask every keeper for everything.* With 12 s unsaved, four copies of the audio were still crossing
  the air when the run ended. Now the nodes list what they hold, and each frame's audio crosses once.
- *There is air to spare for catching up.* A lively room left about 500 kbps, the gateway counted its own fetches as the
  nodes' traffic, and a 4 s outage had not been made good 20 s later. The gateway now asks the coordinator for air, since
  every frame is late anyway while it is behind; 4 and 5 s outages were then made good in about 3 s.

## What exploration found
Each has a named test in `tests/gateway`.

| Found | Cause |
|---|---|
| A frame in two versions | A keeper that had rebooted with an old disk answered the successor, and counted towards its quorum, while the other witness was cut off. It took 1,900 schedules to turn up, so the explorer now aims at this. |
| The same, found by reading | The successor died too, before passing on what it had found on one keeper, and the third gateway knew nothing of the reboot. |
| The same | With three gateways at once, a keeper's refusal of the second looked to the third like the end of its list. |
| No stream ever again | Every node rebooted while the gateway was cut off. They founded room time anew, and the gateway, which sends no beacons, held on to its own. |
| `lost`, though recorded | A node threw its tape away whenever room time stepped. It now finds old audio by its own sample count. |
| A degraded frame from the wrong moment | Four times: locking on to queued beacons; answering under a new count of time from a tape cut by the old; standing in as the source with a time that had never been proved; and a gateway keeping sound that it heard under a time that it never locked to. The first two are tested with room time, in `tests/mesh`. |

The last full run, seeds 40000 to 41999 at `8ea18bb`, broke no promise: 2,000 schedules, 13,555 blows (5,623 of them at
the moment that they were aimed at), 2,017 takeovers after the first start, 30,359 adopted choices and 629,400 frames.
593 kills were turned into pauses because they went beyond the fault model. The 2,000 before that had found two of the
bugs above, and the 2,000 before those none, so a clean run is evidence and not proof.

With one safeguard taken out, of the first 60 schedules this many catch it:

| Keepers' fence | Archive's compare-and-set | Second copy | Epoch rule | Author in the epoch | Echo |
|---|---|---|---|---|---|
| 7 | 15 | 59 | 3 | 9 | 18 |

At one point 100 schedules did not miss the keepers' fence at all, since the archive nearly always stops a replaced
gateway first. Some schedules now stall the archive just as a rival has taken its term.

## Frames that were announced and never published
A gateway can die after announcing a frame and before publishing it. The audit found 2 to 13 such frames in every run:
they came seconds late, and not degraded.

**Over the radio this cannot be helped.** Take two runs. In one the gateway gets its echoes, publishes, and dies, and all
that it sent after the announcement is lost. In the other it dies before the echoes. The keepers have heard the same in
both, so a successor does the same in both, and in the first it must not change the frame. Any further round of messages
only moves that moment. What is needed is a witness that cannot miss the gateway's last word.

| Witness | Why not, or why |
|---|---|
| A "published" notice to the keepers | Its absence proves nothing. A one-way partition and then a kill would give two versions. |
| The gateway's disk | An old copy looks just like the truth. |
| The front door | It would have to read every frame, and be the only way to every client. Or it could hold a connection for the gateway's notes, and trust an orderly close; but a proxy in between can forge one. |
| The resuming client | It does not know what other clients got. |
| **Shared memory, under a lock** | It holds the last write or nothing, and the lock shows that its writer is dead. One write of a few dozen bytes for each publication. Chosen, and the only one that was built. |

The slate only lets a successor drop choices. It survives the lab's `kill` with any `disk`, since that kills a process
and not a machine. The explorer loses it together with the disk, so it plays both cases, and catches a slate that is a
frame behind. A frozen gateway already took back what it had not published, but by the time at which its step had begun;
it now reads the clock again just before publishing.

Real processes, 16 nodes, 3 talkers, 200 s, with an archive server paused and another killed on the way. Of the stops that
struck while frames were live, **0 of 34 kills and 2 of 33 pauses** left a late unmarked frame, one each. Those two fell
between publishing and the write to the socket, which is the same two generals again, over a fraction of a millisecond.
If the gateway's machine dies, the window is still the 12 ms of the echo, or up to about 75 ms for a fragile frame ([seams.md](../seams.md)).

## Why a gateway does not start without the archive
It would spare the live streams 4 to 9 s when a gateway restarts during an election. The keepers do fence terms, but
only among themselves, and *which nodes are the keepers* changes without their consent: that is how a room survives losing
them. So let keepers K1 be cut off, and replaced by K2, with whom the gateway publishes and saves for a minute. It dies,
and its successor hears only the first side. All of K1 answer, none knows of K2, and it publishes other versions of frames
that are saved. Only the archive's last batch names K2, as the configuration master does in Vertical Paxos. To do without
it, a majority of the old keepers would have to agree to each change, and then a partition that took three of them would
stop the room, which is far likelier than this coincidence. `end` has the same trouble, since no keeper is told of it.

The slate could name the keepers for a successor on the same machine. But a word that only ever removes choices would
become one that every promise rests on, and it would need the archive's tail as well. Not built. The frames of that wait
come late, degraded and whole. What was mended is that a frozen *follower* cost a new gateway 1.5 s; it now costs 0.15.

It does start without the archive's *tail*. At first all 48 batches had to come within one timeout, so over a link of
10 Mbit/s (batches of 45 kB), or behind one damaged batch, a new gateway never led. Now it keeps the newest that do come,
26 to 28 on that link, and a client that needs more reads the archive.
