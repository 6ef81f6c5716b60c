# X21: Speech is lost if every node reboots in a jam

State: partly fixed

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

**Open:** a talker who is new, speaks only while the room is blind, and is not found as that ends, has no stream if a known talker is near and as loud all the while, if the gateway restarts and the nodes near them have rebooted too,
or if it dies just as it opens that stream. Their words are then only in the streams of others. One talker may also get two such streams, or one beside their own.
An attempt to go further by levels failed: trusting all of a node's loss, and shorter speech, covered 77%, and made 33 needless streams.

A second tracker, for sketches that nodes would make of the blind time afterwards, was tried on recorded sketches only: three rooms of that day (770001 to 770003, 41 to 51 nodes), with three spans of 12 s each.
It began with the snapshots of all tracks but one talker's, and a new track counted once it had been heard three times. Those tracks had 90% of that talker's speech, from a node within 6 dB of their best.
In 4 of 32 cases they had none, so it would not close this bug. Nine spans with no stranger gave no needless track. Each refresh took about 40 ms on a busy machine, which a gateway's live loop cannot spare.
**It is not built into the mesh, so that fix is left to try.** It needs a request for past sketches, air for them just after a jam, and a place to run that delays no frame.

**Test.** `tests/gateway/test_blind_rooms.py`, which plays real jams, and `tests/gateway/test_owed_sound.py::test_speech_is_not_lost_while_no_talker_can_be_found_after_every_node_has_rebooted`.
The expected failure is `tests/gateway/test_blind_rooms.py::test_a_talker_who_speaks_only_in_a_jam_has_a_stream_though_a_known_talker_is_as_loud_and_near`.

**Cost.** One more field in the heartbeat, one in the rankings, and one in a batch of sketches. Such a stream begins 1.5 s later, and then catches up through degraded frames, which may hold only the voices of others.
A long noise in a jam may get a stream, and one talker two. No link joins those to anybody. After a jam each node sends 4 bytes for each of its seconds, three times. Nodes write their audio to disk once the room has been blind for 20 s.
