# HS5: A meeting that follows a close within one outage of the phones can lack its first 13 s

State: open

Found by: a tester of the fixes to phones

**How it showed.** Three phones were out of reach from 15 to 40 s. A meeting closed at 29 s, and the next opened at 33 s. Speech from 35 to 45 s was in no stream by 130 s, in 2 runs of 2 on a real host. Some frames came after 93 s.

**Cause.** That speech was late. The new meeting has no talkers yet, so only a second look finds it. That goes oldest first at the pace of the sound, so it first goes through the last meeting's part of the outage: in a traced run the speech came 32 s late.
A coordinator that is short of processor time takes no second look, and the gateway then fetches one microphone after 100 s, which fits the 93 s. Meanwhile the meeting is not called saved. With a mute, the talkers' own streams go on, which is why that control was prompt.

**A loss that the trace did show.** The bridge judged one phone too late while it was catching up, and dropped 12 s of its backlog. That is fixed with [UC7](UC7-a-hosts-restart-lost-its-devices-speech.md).

**What is left.** The lateness, which is that of any starved room ([O303](O303-a-starved-venue-ends-unsaved.md)). Nodes keep late sound only in memory, for two minutes, so such a fetch has about 20 s to spare.

**Reopened.** It was closed because one microphone is fetched after 100 s. The room track has since replaced that fetch. While the coordinator takes no second look, such speech is in `room.flac`, and in no stream and no transcript ([SP5](SP5-a-remark-that-no-tracker-hears.md)).

**Left to try.** Give a nameless stream to loud sound of the track that no tracker has looked at after a bounded wait.

**Test.** `test_a_meeting_that_follows_a_close_within_one_outage_lacks_nothing`, with a second look and without. Its demand for a stream without one is an expected failure. And `test_a_phone_that_comes_back_to_a_slow_network_still_gives_its_backlog`.
So is `test_such_a_time_is_in_a_stream_though_no_tracker_can_ever_look` in `tests/gateway/test_unheard_speech.py`, which has the times of the deleted fetch.
