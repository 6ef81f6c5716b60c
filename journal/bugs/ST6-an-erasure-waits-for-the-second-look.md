# ST6: After an outage, an erasure withholds everybody's speech for a minute or more

State: fixed

Found by: [the independent check of the promises](../promise-checks.md#seeds-581003-to-581005), in four of six rooms with an erasure.

**How it showed.** The proxy said "saving has yet to catch up" for 40 to 100 s. Meanwhile clients lacked the other talkers' frames of the outage. The runs ended before the doubts were settled. Nothing was lost or served wrongly.

**Cause.** A search takes whatever the archive lacks for the talker's speech, so it waited until the gateway owed nothing from before the order. Two things kept the gateway owing:

1. A hole that only a silent node could fill. With one node dead and the others rebooted, that lasted for as long as nodes keep sound, and held every later meeting too.
2. The second look, which goes through blind time at about a second each second, since it doubles the sketches' air.

**Fix of the first.** The gateway reports such *stranded* holes apart. The search goes through all the rest, and only those moments wait, with a second or two around them. A meeting that has none of them is called saved.
A talker who has no frame outside those holes is put in doubt, since the voice to compare them with is gone by the time their frames come.
On real processes this did not work at first in a later meeting: each review after a stop cleared the mark of an earlier hole. That also kept every later remark from being judged. The hole is now cut to its span, and stays marked.

**The first attempt at the second failed.** The same search was run on all before the blind time, and the rest later. Four cases were played each way, with a voice in the blind time:

| | Waiting, as now | Searching ahead |
|---|--:|--:|
| Another talker's earlier speech is served meanwhile | 0 of 4 | 4 of 4 |
| Another's nameless remark is cleared | Yes | No: it is in doubt |
| A few words of the erased talker, in a stream of their own, are withheld | Yes | **No: they are served** |

The first pass destroys the speech from which the talker's voiceprint is made, and a second look exists to find just such remarks. Keeping the voiceprint for the second pass would store what an erasure must destroy.
Nor would it give clients the outage's frames sooner: any of those may have overheard the talker, and only the second look can tell.

**Fix of the second: release first, and destroy last.** The wrong guess was that a search must destroy as it goes. An early search now goes through all that precedes the gateway's first pending moment, and releases what it clears.
The talker's speech stays on the disks, withheld, so the last search still has their voice, and only that one destroys it. While none of their speech is saved, nothing is released, since no remark could be compared with it.
The early search is repeated whenever saving has gained 10 s. The four cases above now all come out right.

**Cost.** A gateway's report has a new field, `stranded`. Exports and transcripts of a meeting with such a hole still wait for it while it is being erased from. A nameless remark that comes from a hole is always in doubt.
After an outage a meeting is searched several times. The outage's own frames still wait for the second look, and so does sound of a gateway whose clock is not in step with the leader's.

**Test.** `tests/proxy/test_stranded_sound.py`, and the last test of `tests/proxy/test_erasing_remarks.py`.
