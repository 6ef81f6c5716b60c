# UC7: A restart of `micmesh host` lost speech that its devices had

State: fixed

Found by: a tester of clients

**How it showed.** A host with three thin devices was stopped, and started 5 s later, while people spoke. The last 2 to 3 s of the outage were in no stream, and the export called itself whole (7 of 7).
While this was being fixed, a worse case showed: if nobody had a stream at the stop, the whole outage was lost.

**Cause.** A gateway fetched an inherited talker only until 3 s before the new time base, while the new coordinator's log begins with that base. Plain nodes have no sound there, but devices do.
And it asked for a second look at the outage only if some node remembered the last gateway, which none does after a host's restart.

**Fix.** An inherited talker is fetched up to the time base's start, if that is under 30 s ago, as on a host. Without that bound, a gateway that was back 450 s after its nodes published frames that were not their node's sound of that date.
With no announcement, the gateway looks back to its predecessor's last trace: a stored frame, or a reading of its clock in the orders.
It does not if the archive has an open stream that its journal lacks. A first version did, and repeated 2.5 s that keepers then handed over ([UO8](UO8-a-closed-meeting-got-speech-twice.md)).

**Cost.** Up to 3 s more of a bare microphone in each inherited talker's stream. The second look takes as long as the outage, and up to 15 s more, and the meeting is not saved until it ends.

**The rest, traced later** on a real host, with a log of the bridge, the trackers and the gateway. The guess had been that the new bridge gives up backlogs. That was the least of six causes.

| Cause | How it showed | Fix |
|---|---|---|
| A tracker that knows no talker needs a pair of nodes to cohere at 5 standard deviations. Three far-apart microphones gave 3.4 to 4.7, at 30 to 40 dB over their noise | 0.5 to 3.5 s before the first new stream. With no fault, a new talker's first second | Loud sound in which no source is detected is owed if it adjoins a newcomer's speech at the same node, for up to 4 s (`node/coordinator/undetected.py`). If it begins as the tracker regains its sight, it is left to the second look |
| A second look takes as long as the outage, and a second restart forgot it | 9 s | While a gateway is over 8 s behind with that, the room's facts say from where (`Unfetched`). Its successor looks back at all of that which no stored stream covers |
| No look reached back over 70 s | By reading, and on virtual time | One microphone is fetched for the last 120 s |
| A node that had no order 5 s after its start told the bridge that the room was stopped. One that had a standby's order dated the span from then. Either makes a device give up its backlog | By reading. It fits the 13 and 16 s that were lost on overloaded cores | A node tells the bridge nothing until a leader has spoken, or for 60 s after a standby has |
| A second look took a page with no sound, or one node's, for one with no speech | On virtual time | It waits for every node while a page has no sound. Loud sound that only one node has is owed |
| The bridge dropped the backlog of a device that it judged too late | 12 s of one phone | It does not judge that while a backlog is held |

**What cannot be had is said.** The gateway notes time of listening of which no node has sound as a fact of the meeting (`Unheard`, `orders/shortfall.py`). The export then has a `GAP` line and is not whole, and the transcript is `lacking`.
That covers a power cut too. It leaves out the second beside an order or an erasure, and anything under 0.3 s. Lost frames in a nameless stream were rejected for this: a power cut of 45 minutes would take 42,000.

**Cost of those.** Two new kinds of fact, and one more field on the radio. After a power cut in an open meeting, `archive export` exits with 1, and a gap can be named up to 15 s too early.
A noise that runs into a newcomer's words is fetched with them, and while such a noise lasts, remarks are up to 4 s later. An outage of over 70 s comes as one bare microphone, silence included.
A search's `whole` still speaks only of its index.

**Reruns,** once each on a real host. The tester's script lost nothing in its two restarts, on cores that another host shared. Nor did an outage of 80 s with nobody in a stream. [YS3](YS3-a-restart-lost-a-waiting-remark.md) was found afterwards.
In six rooms with clatter (`benchmarks.remarks` from seed 559001, development voices), there were 57 nameless streams in place of 58, one with no speech in each case. The same 3 remarks of 150 were not exported. 3.1 s came twice, in place of 2.6.

**Test.** `tests/gateway/test_sound_before_a_time_base.py`, `test_late_microphones.py` and `test_unheard_time.py`; `tests/proxy/test_gaps.py`; and two on what a bridge is told, in `tests/node/test_muting.py`.
