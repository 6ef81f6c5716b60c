# X4: A fallback is far below the best microphone

State: partly fixed

Found by: [the independent check of the promises](../promise-checks.md#seed-850001-at-3d6d4c4), with seed 850001.

**How it showed.** In [the check of seed 850001](../promise-checks.md), 35 of 417 seconds of fallback were over 6 dB below the best living microphone, and the worst 12.7 dB.
Twelve of the audit's rooms under the aimed and the random faults (seeds 755000 to 755011, on virtual time) had 26 of 599. Each was traced, with what the gateway knew as it chose.
In seed 860001, before these fixes, such fallbacks made two successors seem to carry another talker (P43), though by their filtered frames both kept theirs. One's predecessor had 117 fallbacks from a node 9.5 dB below the best,
as the second stream of its talker (6). The other's predecessor opened with 29 from a stand-in that was 7.9 dB down, and was a neighbour's best microphone (5).

**Cause.** There were seven.
1. The best microphone's node coordinated, and so was in no group.
2. In a jam the gateway took any node that it had heard.
3. It often did not notice the jam: its estimate of the round trip rose by 3% with each answer, and few came. So it offered 1,300 kbps to a channel of 250, lost its four requests to the best node, and took another.
4. A jam unsettles clocks, and an unsteady reference lost its place.
5. After an outage, the stream went on from whichever node had last stood in.
6. Another stream had the best node, mostly a second stream of the same talker ([X5](X5-too-many-streams-in-an-echoing-room.md)).
7. After every node's reboot in a jam, the coordinator knew no place, and kept whichever nodes it had heard first.

**Fix.** (1) Such a coordinator is the reference, but no head, and tracks only after its signal has left. (2) It asks for the best node, unless it has heard one within 3 dB. (3) Four slow answers show a jam, and then
a node is asked 32 times. (4) Steadiness does not count while the room has no sketches. (5) Unless keepers tell of a move, it returns to the reference after 2 s.
(6) A run of late fallbacks goes by the ranking of its time. (7) It goes by the order of the nodes that it inherited.
With an earlier form of (3) and (6), and without (5) and (7), those rooms had 9 of 606 seconds, and 34 over 3 dB where they had 79. With all of them, and others' fixes since, seven of the rooms had 8 of 378, where they had had 25 of 315; in six of those 8 the tracker did not rank the best node first.

A frame whose best signal the radio has dropped can be on time or the best, but not both. On a clear channel it goes out on time. In a jam it waits, but only in the jam's first 6 s: (2) and (3) had made [streams wait without end](V70-a-stream-waited-for-its-best-microphone.md).
(6) had taken a ranking from before an outage for that of the plan after it, which brought [G1](G1-A10-where-the-talker-was.md) back for 4 s of sound. A ranking now counts only with a plan of its own time.

A single lost frame stayed on the reference too. It now falls back on another group's node if the tracker ranks that over 3 dB better. Only stubbed rooms have shown this: two small rooms with 15% loss had no such frame.
So does a head's frame that is too coarse for the promise. Two real-day panels had the same figures with that and without.

**Open:** a degraded frame stays on the stream's reference if it is there to keep a splice from a fragile end. No fix is possible: another microphone would spoil the frame beside it, which has the 1 dB promise.
A stream's first and last frames stay there too. In 5 of the 9 the worst frame was a head's own, of one of these kinds or coarse. In three the tracker's ranking was wrong, or of another place, and in one the better nodes had just been struck.

An attempt failed (4accc020, reverted): heads sent their filters' SNR at each node, averaged over the last second or so of speech, and those replaced the tracker's scores in the rankings.
Four rooms of 14 nodes and three restless talkers (seeds 4001 to 4004, 26 s, virtual time) had a head killed every 5 s, and 6 s of 25% loss. Fallbacks were worse in all four:

| Ranked by | Degraded frames in a turn | Mean below the best microphone | Over 3 dB below | Over 6 dB |
|---|--:|--:|--:|--:|
| The tracker | 226 | 0.5 dB | 5 | 0 |
| The heads | 232 | 1.1 dB | 27 | 3 |

`gain_db` moved by -0.8 to +0.7. No jam was tried, and the tracker's ranking was seldom wrong in these rooms. The attempt does not reach a frame that is held by a fragile end.

**Test.** `tests/gateway/test_best_microphone.py`, of which the case `coarse after a fragile end` is an expected failure. `tests/node/test_coordinator.py::test_a_talkers_nearest_microphone_is_in_their_group_whoever_coordinates`,
`::test_a_coordinator_that_sends_tracks_only_once_its_signal_has_left`, `::test_a_successor_that_knows_no_place_goes_back_to_the_inherited_reference_once_it_hears_it`.

**Cost.** Protocol: `Rankings.near`, which older stations ignore; rankings go twice a second, for up to 12 kbps more. In those rooms 25.0% of frames were late, against 25.5%; in the seven, 25.7% against 22.6%, which includes sound that is now fetched after jams. In a jam of 250 kbps they wait a second longer, on average.
In five calm pairs of 14 nodes, in which a talker's first best node was made to coordinate, (1) changed the gain by -0.7 to +2.6 dB, and +0.7 in the mean.
A coordinator that sends repeats a lost signal late while it tracks, which may cost its talker more degraded frames: [runs of real processes](../attacks.md#fallbacks-and-load) were too noisy to tell.

**A later attempt was not kept.** A frame with a fragile end was itself replaced by the far better microphone, so that nothing holds the next one. The expected failure then passes, so a fix is possible after all.
But it showed no benefit in four real rooms. Two did not change at all, one of them with fallbacks 4.3 dB below the best. A third had 1.0% of degraded frames for 0.7%, and the fourth took another course. It was not tried under faults.

**It was then tried under faults, and failed.** Ten rooms had 9 nodes and four talkers, a head killed every 9 s, and 6 s of 25% loss (seeds 8901 to 8906, and 8911 to 8914 with nodes at one end). In nine no figure changed, with fallbacks up to 2.2 dB below the best on average. The tenth took another course, and gained 2.0 dB for 7.2.
