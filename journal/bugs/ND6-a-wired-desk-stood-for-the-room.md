# ND6: A wired desk stood for the room while every microphone was cut off

State: fixed

Also: ND1, ND2, ND3

Found by: a tester of the nodes.

**How it showed.** The Wi-Fi failed for 26 to 40 s, and wired nodes stayed in reach. The microphones came back with all the sound, and were then told to let it go.

| | With | What happened |
|---|---|---|
| ND6 | A node on an unused mixing desk | Its hiss was saved as the room track and as the streams. Up to 38 s of speech were in no file, and the export was `whole`. |
| ND1 | Nodes with no microphone, and a close in the outage | The meeting was called saved within 2 s. Its speech never got a stream, and after a gateway's restart the room track lacked it too. |
| ND2 | Those nodes, in an open meeting | `room.flac` kept a hole of 0.5 s in every 1.8 s. |
| ND3 | The same | The export named the whole outage as a `GAP`, though it had the speech. |

**Cause.** The room track, the live tracker and the second look each took "the nodes that answer now" for the room, and what they made of those was final.
ND2 had one more cause: the track spared the second beside an order from being asked for again, and took the present for an order.

**Fix.** [Nothing is final without a quorum of the meeting's microphones](../absent-microphones.md). The present is no longer an edge of the listening.
Two gaps in one minute are no longer named as one.

**Found on the way.** An answer that was lost left a few pending slots in the room track. If they were over 30 s old, they were taken for a drift of the dates, and dropped.
So a track that was fetched after a long outage had a hole of up to 256 ms for each lost datagram, which is too short for a `GAP`. Now only slots beside an order or an erasure are taken for that.

**Test.** `tests/gateway/test_absent_microphones.py` looks for known speech in the export, as it is when the gateway first calls it saved. `tests/gateway/test_waiting_for_microphones.py` has the ends of the wait, and the lost answers.
`tests/gateway/test_unsaved.py::test_two_gaps_in_one_minute_are_named_apart`.

**Cost.** See the decision. A live stream still goes on with the desk's hiss during the outage. Its talker's speech of that time comes afterwards as remarks, which are linked to them if their track is known.
