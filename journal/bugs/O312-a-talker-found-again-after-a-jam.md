# O312: A talker who is found anew after a jam may have the jam's speech twice

State: partly fixed

Found by: `test_speech_is_not_lost_if_every_node_reboots_in_a_jam`, which failed once, on a draft whose messages were a byte longer.

**How it showed.** Every node rebooted in a jam. Afterwards a known talker was found under a new id, and that stream repeated 17 s of their earlier one. With today's messages, one room of 14 other seeds repeats 10 s. Nothing is lost.

**Cause.** Whoever is found as a blind spell ends is dated back to its start ([X21](X21-nobody-is-found-in-a-jam.md)), unless an orphan's reference was among their three nearest nodes (`Blindness.birth`).
In both rooms the jam had left the orphan with only a far node. No node had its track, so the coordinator could not know that the two were one talker.

**Open:** an attempt failed, since it loses speech if a link is wrong. The gateway began such a stream where the one that it is linked to ends.
That removed the repeat of 10 s in the expected failure's room, and in four variants of it in which far nodes rebooted again. The jam's speech then came only from the earlier stream, mostly or wholly by a far microphone.
Then a second talker began in a jam in which every node rebooted, and the plans were made to link them wrongly to the first. In two rooms of 12 nodes their stream began 13.6 s and 3.9 s later than without the change.
That speech was then in no stream from their nearest node. In two rooms of 6 nodes nothing changed. All of these rooms had stubbed acoustics, and how often a real link is wrong after a jam was not measured.
The gateway cannot tell a wrong link from a right one, and a repeat is the lesser harm, so the change was not kept.

Trusting the link was tried again, since a wrong one's speech would now be [owed](../owed-speech.md). Applied as a stream opens, it changed nothing, in the expected failure or in three rooms with real speech.
There two or three of six turns were in history twice, with or without it. The link probably comes after the stream has begun.

**In an export** such a span is now heard once, if the two linked streams have the same sound. That does not trust the link ([the decision](../speech-once.md); `tests/archive/test_speech_once.py`). Live clients and history still get both.

**Test.** The expected failure is `tests/gateway/test_blind_rooms.py::test_a_talker_who_had_only_far_nodes_in_a_jam_is_not_repeated_once_found_anew`.

**Cost.** None.
