# JD1: After a long jam, its sound stays on the nodes' disks for longer than it did

State: open

Found by: a test on virtual time

**How it showed.** At f19b7a90 the nodes' disks were empty 55 s after a jam of 140 s. They now hold sound for over 110 s, and are empty by 151 s. The talker's stream is whole by 55 s, as before.

**Cause.** [The reconciler](../one-reconciler.md) has the whole jam looked at a second time, and the nodes keep its sound until then.

**Test.** `test_a_talker_who_begins_in_a_jam_is_fetched_whole[140-0]` in `tests/gateway/test_blind_rooms.py` is an expected failure.
So are the old times of two more: `test_audio_that_has_left_every_nodes_memory_comes_from_their_disks[0]` in `test_outages.py`, whose disks are empty up to 20 s later,
and `test_speech_all_through_a_long_outage_is_fetched[110-0]` in `test_sound_before_a_time_base.py`, where an outage's speech is no longer in a stream within 24 s.

**Where the time goes.** In the test's room, looked at every 5 s after the jam:

| Seconds | What happens |
|---|---|
| 0 to 15 | The streams catch up, and the second look waits for the air |
| 15 to 65 | The second look goes through 144 s, at about three times real time |
| 65 to 80 | All is settled, and the nodes have yet to remove their last file |

So here the disks were empty after 80 s. A node answers with one page of 1 s in each batch of 0.256 s, so the look can reach four times real time, and the disks could be empty after about 65 s.
To meet 55 s, a request must name several pages, and the coordinator must track several in one step. That would help only rooms that are too small to fill their share of the air. It was not built. No sound is lost meanwhile.

**Why it stays open.** It loses nothing, and requests for several pages would change the air of every room that has had a jam.
