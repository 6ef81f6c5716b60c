# ND10: Microphones that are collected before the close hold up that meeting, and the next

State: partly fixed

Found by: a tester of the wait for microphones.

**How it showed.** Four of six microphones were switched off 6 s before the close. The meeting stayed `saving`, its export was not `whole`, and an erasure in it waited. At ec6774fb it was saved in 7 s.
The next meeting, with the two that were left, waited too, and meanwhile its export had no `room.flac`. Marking the four as off saved both within 16 s, with all their speech.
A host whose cards are unplugged waits likewise. With one card left, the next meeting had nothing to export. At ec6774fb that host was not saved 40 s after either close, but had sound to export.

**Cause.** [The wait for a quorum](../absent-microphones.md). A node that is off looks like one that is cut off, and that one would have missed the close, and would have the next meeting's sound too.
Each moment waits for 42 minutes. On virtual time it was then saved, with a whole room track. Later meetings wait until those nodes have been silent for 82 minutes.

**Fix.** [A farewell now ends that wait](../absent-microphones.md#ending-the-wait). A node that is stopped, or loses its sound card, says one. A rule for those whose power is cut lost speech, and was taken out again ([ND11](ND11-a-desk-stood-in-for-the-floor.md)).

| Real processes, six microphones | Saved after the close | The next meeting | Speech that the export lacks |
|---|--:|--:|---|
| Four are stopped | 3 s | 1 s | None |
| Four cards of a host are unplugged | 4 s | 4 s | None |
| All are stopped, beside three wired nodes; five runs | 1 to 4 s in three | | What came after the stop, which it names |

Three more waits lay behind the first. The gateway took the nodes that were left for a minority, and held the last second for 30 s. A stream's hole waited for nodes that had said farewell.
And with one node left, repeats to that lone keeper took all the spare air, so that nothing was fetched.

**What is left.** These still wait, for 42 minutes or until the nodes are marked as off. A moment that waits has no room track meanwhile.

- Most microphones lose their power.
- The gateway restarts before the meeting is saved. Farewells are not stored.
- Every microphone stops within seconds of a talker's first words, which only they have as a remark. That was the other two of those five runs; one was traced.
- A phone's node, or a card's behind the bridge, says no farewell, since its device may still have sound.

With only one node left, a meeting that has streams is not saved until a second is back, since a `saved` names two. Its export has the room track meanwhile.

**Cost.** Up to 3 s before a farewell come from the other microphones, or are a gap. A node takes 0.12 s longer to stop.

**Tests.** The last five of `tests/gateway/test_later_meetings.py`. A power cut is an expected failure there, and in `tests/gateway/test_standing_in.py`.
