# P61: Neighbours who pass a roving microphone get each other's streams

State: partly fixed

Found by: tracing panel 910006 of the real day in [purity.md](../replaced/purity.md#fresh-rooms).

**How it showed.** At b0bde145 that room misses the 1 dB promise 33 times with made-up noises, and 50 times with recorded ones. Of those, 24 and 31 are in one stream.

**Cause.** Talkers 0 and 1 sit side by side, and behind the loudspeakers the tracker barely hears either mouth. Talker 1 also walks 3 m.
- At 26 s talker 0 takes the microphone, and is heard on talker 1's track. Both sources claim the voice, and the guard mutes it as drowned: 16 misses.
  Talker 0's stream then ends, and talker 1's goes on at their place. If it later follows talker 1 again, it answers for both, and each silent frame in talker 0's turns is a miss: 188 in one run.
- After the walk, talker 1 gets a second stream ([F4](F4-one-voice-becomes-two-people.md)). The first is rightly in doubt, but under loudspeakers a loud doubt is muted: 24 misses.
- A stream that waits for its track is silent while its talker speaks there under a new stream, and no doubt is listed: 15 misses.

**An attempt, which was not kept.** Under loudspeakers the guard never muted a doubt, nor a frame in which the filter hears the stream's own talker. In the whole mesh:

| Made-up noises; recorded ones | Misses | Gain, dB | Leak, dB |
|---|--:|--:|--:|
| b0bde145 | 33; 50 | 5.1; 3.5 | -15; -17 |
| **With [P60](P60-a-talker-who-broke-in-was-muted.md)'s fix** | 20; 258 | 5.5; 1.7 | -17; -14 |
| And the attempt | 19; 10 | 4.3; 2.9 | -13; -12 |

The 10 and the 258 are luck: in all three runs with recorded noises, talker 1's stream went to talker 0's place. The attempt does not touch that, and lets more of other people into every stream.
In a replay of the presenter's room 910026, never muting a doubt saved no miss, and the least pure stream fell from 9.8 to 4.1 dB of its own talker over other sound (with recorded noises, from 4.2 to 2.2).
A stream that passes 0 dB is the presenter's, with hundreds of misses. Muting only once a stream's impurity passes 0.5, or 1, saved at most 6 of 100.

**Open:** all three. They need a tracker that tells such neighbours apart, or a speaker net that knows a voice through loudspeakers. [A7](A7-the-1-db-promise-is-missed.md) and F4 have the failed attempts at both.

**Test.** `tests/node/test_guessing_head.py::test_a_stream_carries_its_microphone_while_its_person_speaks_at_another_track` is the second, though with no loudspeakers. The other two have none.

**Later,** the attempt was put back [with a bound](../replaced/sure-streams.md): a doubt is muted only to keep a stream its talker's, and no stream waits under loudspeakers. That ends the third cause, and most of the second.
The first is open, and so is a talker at a new track whom nothing doubts: `tests/dsp/test_talkers.py::test_a_talker_who_takes_the_microphone_at_a_new_place_is_suspected_there`, an expected failure.

Under loudspeakers a stream now also [ends until its talker speaks](../replaced/paused-streams.md), so one that has gone to a neighbour is not silent through their later turns. The neighbours are still mixed up, and that now shows as a wrong link.

**Since then,** streams [no longer pause](../replaced/paused-streams.md#taken-back), and the tests of pauses have gone with them.

**Later,** [a stream that has to mute a doubt was made to end](../replaced/unsure-streams.md). [The learned choice](../spent-streams.md) has since replaced doubts.
