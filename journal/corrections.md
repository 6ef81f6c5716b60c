# Corrections belong to the sound

Current.

## The problem

One moment can be read several times: by both sides of a split, by Transcribe again, and after an erasure. A correction belonged to one line's id, so every other reading escaped it.
[TR2](bugs/TR2-two-readings-both-stood.md), [TR6](bugs/TR6-given-back-and-taken-again.md), [TR10](bugs/TR10-words-returned-on-another-stream.md) and [TR12](bugs/TR12-a-correction-missed-a-screen.md) all came of that.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Refuse an old id with 409 | Two proxies can still cross, and a reading may be stored after the correction. |
| Cut corrected words by time, and share them among the new lines | Corrected words have no times. A guess could let out the very word that was removed. |
| Let a nameless line count as a reading of all streams | Two people who spoke at once in an outage would lose one's words. |
| **Every correction covers its line's moments, and the latest stands** | |

## The rule

`proxy/transcripts/script.py` has it. For each line and field, it goes through the corrections of any reading of that sound, the latest first. An undoing frees its own moments, with a margin of 0.3 s, since no two readings are cut alike.
The first other correction that still has a moment of the line is in force. Its words fit only its own line, so it empties any other. A line whose own words are in force is chosen first, so that matters only where readings were cut differently.

Nothing new is stored but whether a correction's line was nameless. The markers that outlast an erasure are no longer a case of their own.

## Reruns at f0fd1512

The scripts of TR1 to TR12, WO1, UP1, UP5, UP6, UP7, UP9 and OP1 to OP3 each held in one more run on real processes. TR11's names its meeting, since `latest` needs the gateway.
UP3's saw its first damage found and mended, and then stopped at a file that the mending had replaced. The soak's seed 31001 showed TR15.

## The soak

A tester's script has three talkers, two proxies, two editors, staff, a guest and searches on real processes for 4 minutes, while one part at a time is killed, paused or cut off.
It holds every read, feed, search and export against the confirmed corrections, and then transcribes again, erases a talker and deletes the meeting.

These are all of its runs since TR15's fix, on three cores that other tests shared. Eight of eleven fresh seeds were clean.

| Seed | Options | Code | Result |
|---|---|---|---|
| 61001 | | 399e0e6e | Not clean, by the script's own mistake: it took the two parts of a sentence for one moment. [That check was replaced](changed-checks.md#what-became-of-those). |
| 61002 | one store | 399e0e6e | [TR16](bugs/TR16-a-second-captioner-repeated-unjudged-words.md) |
| 61003 | only kills | with TR17's fix | Clean |
| 61004 | | with TR16's, and XC1 to XC4 | Clean |
| 61005 | one store, only kills | the same | Clean |
| 61006 | | the same | Clean |
| 61002 again | one store | with XC5 and XC6 | Not clean. A proxy that had been cut off showed its own reading of one uncorrected line, with one word less than the transcript's. No promise forbids that, and neither the product nor the script was changed. |
| 61007 | one store | the same | Clean |
| 61008 | | with XC9 | Clean |
| 61009 | only kills | 703f34fe | Clean |
| 61010 | one store | the same, and two small changes elsewhere | Clean |
| 61011 | | the same | TR16 again, which stays partly open |

Five more fresh seeds ran once each, on two cores, with TR16's postponing but before its fix for two runs at once. Two were clean. The causes are read from the records, and none was replayed.

| Seed | Result |
|---|---|
| 671001 | 686 reads and 5 searches were flagged, of which only the first 60 were printed. Those reads name two lines. For one, another run had read the same moment, and editors went on correcting both ids. A correction belongs to the sound, so the later one holds, while the script judges each id alone. The other line and the searches look the same, and were not traced. |
| 671002, 671005 | Clean |
| 671003 | One moment has two lines, both of one run. A newcomer's first sentence is on a nameless stream, and its last 0.8 s on another talker's, whose head took it for theirs. That is a wrong estimate, and not TR16. |
| 671004 | It stopped before its report. After an erasure's first doubt was settled, nine more covered another talker's speech, and the transcript was refused until those were settled too. |

Seed 671001 ran again, with every read kept. The script flagged 324 reads and 4 searches. Judged by sound, so that a correction of any reading of a line's moments counts, all of them were right. So the script is wrong to judge each id alone.
After the erasure that run's transcript was called lacking, while one archive server did not answer. That was not traced.
