# X21: Speech is lost if every node reboots in a jam

State: fixed

Found by: [the independent check of the promises](../promise-checks.md#seed-850003-at-6a475fe), with seed 850003.

**How it showed.** In [the check of seed 850003](../promise-checks.md), all 12 nodes rebooted 1 s into a jam of 791 kbps that lasted 12 s. The gateway stayed up. All three streams ended, and the next began 8.1 s later.
Two talkers' speech, 7.5 s in all, is in no stream, though living nodes recorded it.

**Cause.** The new coordinator inherited the groups, and ended them 3.0 s later, since no node had a track's snapshot. In a jam nodes send no sketches, so nobody was found until it was over.
A new stream went back only to its birth. So any talker who began in a jam, during a catch-up, or while there was no coordinator lost their speech until then, with no reboot at all.

**Fix.** The coordinator knows since when the room has been *blind*, says so in its heartbeat, and dates the birth of whoever is found as that ends back to its start. The gateway has the nodes keep that sound.
Orphans' streams go on until sketches come again. A stream that was born out of the gateway's range now begins with its first words too.
In place of sketches nodes send their level. If one is clearly louder than every reference, and nobody is found there afterwards, the gateway gives that speech a stream with no name.
In two simulated rooms with speech and a jam of 18 s, the talker who began in it had their first word, and no needless stream was made.
In two more, the jam came before four of five talkers were found. Seven such streams were made, and some had the same speech from two nodes.

After a jam nodes tell their levels again, to each gateway that comes before they have been acted on. In a simulated room with speech, a gateway that restarted in the jam made the same two streams as one that did not.
[R71](R71-a-nameless-stream-outlived-an-erasure.md) and [R72](R72-a-lone-node-stayed-blind.md) came with this fix.

A node need not be louder than every reference. The coordinator says how much less each node hears of each known talker, in bands of 4 dB, and a level counts if those talkers cannot explain it.
In 15 rooms of a real day (seeds 770000 to 770014, development voices), each talker of each of three spans of 12 s was left out of the plan in turn, and the nodes' levels were judged as in a jam.
Streams from a node within 6 dB of their best then had 59% of their speech, where they had had 14%. Of those 194 cases, 78 still had none, where 150 had. In 15 spans with no stranger, 8 needless streams were made, where 4 had been.

An attempt to go further by levels failed: trusting all of a node's loss, and shorter speech, covered 77%, and made 33 needless streams.

**A second look.** A level does not say whose voice it is. So nodes now keep the sketches that they may not send. Once the air is clear, the coordinator asks for them, a second's worth each second,
and gives them to a second tracker, which begins with the known tracks. It tells the gateway of each new track that was heard three times, and the gateway gives that speech a stream unless it has one.
On recorded sketches (seeds 770001 to 770003) such tracks had 90% of the stranger's speech, and none of it in 4 of 32 cases.

Ten rooms ran on virtual time without and with it: 40 nodes, four talkers, two at once, development voices, 70 s, and 790 kbps for 13 s. In six (seeds 771001 to 771006) one talker came and left within the jam.
Four had no stranger. Two of those were restless and had clatter, and in one the jam came before all the talkers were found.

| | Levels alone | With the second look |
|---|---|---|
| Strangers who got a stream of their own | 4 of 6 | 6 of 6 |
| Their 37.0 s of speech: in such a stream, from a node within 6 dB of their best | 29.3 s | 37.0 s |
| The same, in anybody's stream | 34.6 s | 37.0 s |
| Needless streams | 1 | 2 |
| Air in the last 38 s | 2,250 kbps | 2,410 kbps |
| Late frames of live streams, in the last 36 s | none | none |
| Degraded ones, in the worst room | 0.2% | 0.3% |

The added needless stream repeated one that the levels had made, and that ended 0.2 s too soon. The gateway now allows half a second for that; that room was not run again.
The second look won, and is kept. The levels stay too, since they outlive a coordinator.

**Now owed.** That look was lost with its coordinator, or if the gateway was away as it was told. The gateway now keeps the list of slots that nobody has looked at, and asks whoever coordinates until it has the answer ([the decision](../owed-speech.md)).

**After a reboot.** Nodes now write their sound as soon as the levels show a stranger, and sketch the past from their disks if their memory lacks it.
A time that no tracker has looked at after 100 s, as in a starved room, is fetched from one microphone, unless a stream has one there.
`tests/gateway/test_unheard_speech.py` and `test_look_after_a_reboot.py` failed without these. They have stubbed acoustics: the real tracker was not tried on coded sound.

If the gateway reboots with them, room time begins anew. The new gateway then has a second look taken from where its predecessor's last announcement had come to.

That left two cases. In 1 room of 20, no island had three nodes' sketches before the talker stopped, so only a second look could find him. And the new gateway took that look only if it was under 70 s back.

**The last fix.** [One reconciler](../one-reconciler.md) asks for every unsettled span, with no time limit, and nodes write such a span to their disks after 6 s. The levels are gone, and so is the one microphone that was fetched after 100 s.
A talker whom no live tracker finds gets a nameless stream from the second look. The twentieth room now passes with a second tracker that hears nothing, probably only because the announcements' sizes have changed again.

**Test.** `tests/gateway/test_blind_rooms.py`, which plays real jams, `tests/gateway/test_look_after_a_reboot.py`, and `tests/gateway/test_owed_sound.py::test_speech_is_not_lost_while_no_talker_can_be_found_after_every_node_has_rebooted`.
`tests/gateway/test_blind_rooms.py::test_a_talker_who_speaks_only_in_a_jam_has_a_stream_though_a_known_talker_is_as_loud_and_near` has a scripted second tracker. In one case the coordinator dies.

**Cost.** One more field in the heartbeat, and two messages. The stream of a talker who is found after a jam begins 1.5 s later, and then catches up through degraded frames, which may hold only the voices of others.
One who is not found comes after the second look, which takes about as long as the jam did. Meanwhile the tracker takes two or three times its time.
