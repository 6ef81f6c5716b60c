# VN3: Noises get nameless streams

State: partly fixed

Found by: a paired day of 18 rooms, which had 34 ghosts against 6 at 7da82d50.

**How it showed.** The rise is the [nameless streams](../owed-speech.md), which 7da82d50 lacks. Sixteen fresh rooms ([their seeds](../replaced/unsure-streams.md#a-louder-neighbour)) had 101 of those, and 23 ghosts.
Each nameless one was held against the true voices at its node. Speech is *owed* here if a talker near that node has 0.3 s that their own streams do not pass.

| Ghosts | What they are | A true ghost? |
|--:|---|---|
| 14 | Nameless, mostly noise, with no owed speech | Yes |
| 2 | Nameless, a mixture of voices, with no owed speech | Yes |
| 3 | Nameless, with owed speech under a louder noise | No |
| 2 | Nameless, with owed speech, and over 2 s beside their talker's own stream | No |
| 2 | Talkers' streams, both behind a roving microphone ([P61](P61-neighbours-behind-a-roving-microphone.md)) | Yes |

**Cause.** The tracker gives some noises a chance of 70 to 100% of being speech, in several hearings. The gateway cannot tell those from a vote.

**Tried.** A remark is fetched once its chances add up to 70%. With 200% or 300% the test below still gets both its ghosts. These were computed for the 83 streams whose hearings were recorded:

| A remark needs | Noises kept out, of 12 | Owed speech lost, of 43 |
|---|--:|--:|
| A sum of 100% | 4 | 6 |
| A sum of 300% | 10 | 28 |
| A mean of 80% | 8 | 6 |
| A mean of 90% | 12 | 12 |

Each loses speech for good, which is worse than a second of clatter, so none was kept. [SP5](SP5-a-remark-that-no-tracker-hears.md) is the same detector's other error.

**Fix.** The room track now has what a threshold loses. So a remark is fetched [by its log odds](../one-reconciler.md#a-remark-goes-to-its-person), to which a long run of faint detections adds nothing.

**Open.** A noise that the tracker takes surely for speech still gets a stream, and so does one in the last second before a mute or a close.

**Test.** `tests/gateway/test_nameless_ghosts.py`, whose first test failed before. The second is an expected failure.
