*Current.*

# Every moment of listening is saved

**The problem.** A detector decided which sound was kept. About one short remark in 70 was in no stream, and the export still called itself whole,
since `whole` only meant that nobody had noticed a loss ([SP5](bugs/SP5-a-remark-that-no-tracker-hears.md)). Three attempts to lower the detector's threshold each made more nameless streams, and lost nearly as many remarks.

[The room track](../docs/internals/room-track.md) is one bare microphone for every moment. An export is whole only if the frames that it has read cover the meeting's listening.

## What it is stored as

| Option | Outcome |
|---|---|
| A stream like any other, hidden from clients | Not built. Playout, the lease, takeover, keepers, the live API, captions and each checker would all need an exception, and one that was forgotten would show a ghost. Keepers would also take each frame's air a second time. |
| Frames among a segment's records, left out by the reader | Not built. An erased frame becomes a `gap` record, from which summaries make a stream. |
| **A field of its own, in segments of their own** | Chosen. It makes no events. Only its id has a stream's form, so the verdict and the sweep reach it as they do any stream. |
| In the streams' segments | Not built. It would save the extra writes, but every client's history would read it, and each label would span 2 s more. |

It has no keepers. The nodes' own recordings are its copies until the archive has it, about 2 s after the sound. So a power cut of every node and the gateway takes those 2 s, and the export says so.

Its requests have messages of their own. Playout's would have put far microphones into the receive buffer, where a stream in a jam takes whatever has been heard.

## Which microphone

The first rule took the greatest level over the noise floor. It followed every cup and cough, and stayed with a chair through an interjection.
Rules were then compared on the sketches of rendered rooms of `benchmarks.remarks` (seeds from 554001, development voices, mostly rooms with clatter).
A remark is missed if under half of it is found in the track, by the checker's search. The rule was chosen on these rooms, and small differences are noise.

| Rule | Missed | Of those, over another talker | Below the talker's best microphone | Changes of microphone |
|---|--:|--:|--:|--:|
| Level from 250 to 3,250 Hz | 15 of 125 | 6 | 4.2 dB | 259 |
| From 90 to 1,190 Hz | 12 of 125 | 7 | 3.8 dB | 234 |
| That, weighted by voicing | 10 of 125; 10 of 150 | 7 | 3.0 dB | 350 in 150 |
| Less 0.6 of the node's recent score | 7 of 150 | 3 | 2.9 dB | 628 |
| Less 0.8 of its recent lead over the median | 7 of 150 | 3 | 2.6 dB | 562 |
| Less all of that lead | 5 of 150 | 2 | 2.7 dB | 614 |
| **Less 0.8 of that lead, from 170 to 1,560 Hz** | 6 of 150 | 2 | 2.6 dB | 553 |

The discount costs changes of microphone within a long turn, which can be heard. The streams have those turns, and the track is for what they lack.
After an outage the nodes tell only plain levels, so there a loud noise still wins.

A discount of 1.2 or 1.5 missed 4 of 150, with more changes; that is within the noise, and was not taken. A second microphone, chosen by that discount beside a plain first one, missed 2 of 150.
It would have been fetched in 23% of the pieces. It was compared only on sketches, and is not built.

## What it gains

`python -m benchmarks.remarks 680000`: 20 fresh rooms of 12 to 60 nodes, with the readers that are kept for reporting, once. The track did not yet yield to repairs; no fault struck.

| Of 500 remarks, under half is found | |
|---|--:|
| In the streams of the archive | 5 |
| In the talkers' files of the export | 8 |
| In `room.flac` | 18 |
| **In neither the talkers' files nor `room.flac`** | **3** |

**The aim was 0, and is missed.** Two of the three were made over another talker. With `--deaf`, in the first three rooms, no stream opened, and `room.flac` lacked 4 of 75, three of them over another talker.
None of the 60 pieces of speech from before an opening, from a mute or after a close was found in it.

The audit now searches `room.flac` too. In one run as real processes, with a gateway's death, three mutes and an erasure, it found nothing muted or erased there. That run had the first rule of erasure below, which spared more.
In another, with 17 faults in a starved room, the erasure had not finished when the run ended, and the run's copy still had that sound in the track and in the streams.

## What it costs

Two rooms of 40 nodes and six talkers, 50 s each on virtual time (seeds 6801 and 6802), once with the track and once with its steps taken out. Rooms diverge, so only the track's own bytes are exact.

| | Without | With |
|---|--:|--:|
| No fault: air, mean and peak in kbps | 2,363; 3,204 | 2,376; 2,975 |
| Late and degraded shares | 0.002; 0.013 | 0.002; 0.009 |
| Archive, and its segments | 918 kB; 137 | 1,165 kB; 175 |
| The gateway away for 12 s: air | 2,171; 3,424 | 2,269; 3,584 |
| Late and degraded shares | 0.373; 0.404 | 0.373; 0.413 |
| The same, before the track yielded to repairs | | 2,254; 3,976, and 0.390; 0.434 |

The track is 5.1 to 5.4 kB/s of archive, or 19 MB an hour, also in silence. That is 28% more for this room, where a tenth had been guessed. Its requests and answers come to about 50 kbps, by their sizes.
A stubbed room of four nodes makes 5% more function calls with one talker, and 12% more with none.
A close is called saved only once the track has caught up, which after an outage takes about a third of the outage's length.

## An erasure

The track has an erased talker's remarks that no stream of theirs has. So erasing only the moments that their streams show would leave just the speech that the track was made to keep.

| Option | Outcome |
|---|---|
| Erase only their moments | Not built. It leaks each remark that the tracker missed. |
| Withhold all the rest for a person | Not built. Every erasure would end in a doubt between each two of their turns, and block the export. |
| Destroy all of it | Safe, but it takes the only copy of other people's missed remarks. |
| Spare each sound whose microphone serves no speaking stream, and doubt it in all streams | Built first. In a starved room, whose frames name one node, it took another talker's ordinary speech for such a remark. The audit's chair then erased that talker's frames. |
| **Destroy it, but for speech while no stream speaks** | Chosen. That speech is judged by place and voice as a nameless stream is, and only the track is withheld. |

The price: another person's remark that is in no stream, and was made over a talker, goes with an erasure. No voiceprint can clear a mixture.
A remark that the erased talker made from a new seat can be cleared wrongly, as [a nameless one](erasing-remarks.md) can.

## Wrong guesses

- Counting all nodes in reach for a choice would have made each piece wait for a survey in a room where many have no microphone. It now counts those that send sketches.
- A power cut was asked about 2 s at a time, with the present waiting behind it. A node now says how far its gap goes on.
- The token bucket alone did not keep the track out of the way of streams that catch up, since a survey's answers come long after it is paid for.
- The mover seemed to need no change. But an erased frame of the track leaves no gap, so an emptied segment named no take, left its slot, and was taken for lost: exports then said `DAMAGED`. Its label now keeps the track's id as `emptied`.
- A silent room used to record nothing, so a wrong date in it could always be mended. One that listens now records under that date.

## What is left

- One microphone cannot be near two sounds. A second one, fetched only while there are two, is the next thing to try.
- A gateway that hears only one side of a split room takes that side's best microphone, and does not fetch the moment again.
- A run's copy has no orders, and the lab's first span of listening has no start. So for those, `whole` does not hold the track against the listening.
