*Current.*

# Speech that no head gave to a talker is exported once

**The problem.** In meetings full of remarks, 7 to 9% of the speech was in a [nameless stream](owed-speech.md) and in another. Speech in an outage was in every talker's file.
A published frame cannot be changed, so the export decides (`archive/repeats.py`). Each stream's own file keeps everything.

Twelve rooms of `benchmarks.remarks`, with development voices, had 53 s twice, of 676. Of that, 32 s were a chair who was heard under an interjection, at the same moment.

| Option | Outcome |
|---|---|
| While a nameless remark sounds, a talker's file has only what their head is sure of | **Kept.** The other 21 s became 12.5, and 57 s under a wrong name became 46. Nothing more was lacking. |
| Subtract the chair's stream from the remark, by weighted least squares in each bin | In eight rooms 22.6 s became 14.5 at best. A second of sound cannot fit a room's echo. Not kept. |
| Of two linked streams with the same sound, keep the louder | **Kept.** A wrong link then loses nothing that the sound shows to be another voice. |
| In an outage, keep only the loudest microphone that has one voice | In three rooms with faults, 140 s of copies became 49. But 1 s of faint interjections was then in no file, and [a sensitive microphone took its neighbour's words](bugs/GV1-an-export-moved-words-to-the-neighbour.md). |
| The same, but not in the mix, not in the talker's own turn, and by the level over each microphone's floor | **Kept.** In four rooms, 373 s of copies became 223, and the talkers' files lacked 0.2 s more. |
| Fetch an interjection in an outage again, as a nameless stream | No less was lacking, and more came twice. Not kept. |

So the aim of no speech twice is not met ([TK4](bugs/TK4-one-talkers-file-had-anothers-turn.md)).

## Every remark

`python -m benchmarks.remarks 554000` now reads the real export: 20 rooms of 12 to 60 nodes, with the readers that are kept for reporting.
A first run lost 8 remarks and crashed ([SP7](bugs/SP7-a-joined-track-crashed-the-coordinator.md)). One of those showed a fault of the gateway's rule. These are the same rooms with both fixed, so they are not fresh.

| Of 500 remarks | |
|---|--:|
| Under half is in the export ([SP5](bugs/SP5-a-remark-that-no-tracker-hears.md)) | 7 |
| Half is in another's file | 33 |
| Seconds in a nameless stream and in another, of 1,126 | 55, of which 41 are a chair under an interjection |
| Of 60 private pieces, those with a trace in history | 0 |
| Among 160 noises, nameless streams with no speech; talkers with none | 1; 1 |

Six of the seven were in rooms with clatter. The other ended 0.2 s before a close, and the tracker had had one window of it. Such a remark is now fetched on less evidence; its room was not run again.
Other seeds had lost 2 and 3 before these changes, with 61 to 115 in another's file. The old code was not run on these seeds, so the 7 may be chance or a step back.

## Leak and ghosts

In three real-day rooms, a stream had 0 to 4 frames that were lost in a rest and sent as a microphone. In 18 of 19 streams the guard's open rests leaked more than those, and the other had next to none of either.
Of ten nameless streams, one had no talker, and so counted as a ghost. Neither was changed.

A real day (seeds from 900500) ran at 7da82d50 and at fa24c039, which has changes to identity too. Without loudspeakers 45 and 51 rooms finished, so they are not all pairs.
The median gain went from 9.5 to 9.1 dB, leak from -26.4 to -25.5 dB, and ghosts from 11 to 56. So the ghosts are not mended.

Two more real-day rooms (seeds 557001 and 557002) had eight nameless streams, and their four ghosts were all among those. One doubled a talker's stream for 2.2 s. The checker gave three to nobody,
though the tracker had heard speech in each with a chance of 89% or more. A higher threshold would therefore not end them.

## The interrupted talker

`archive/crosstalk.py` takes a speaking talker's power, with an echo's tail, out of a nameless remark's file. The mix and the stream's own file keep everything.
These are seven rooms of `benchmarks.remarks` with clatter (seeds from 558001, development voices, 392 s of speech). The settings were chosen on them, and no fresh rooms were run.

| Oversubtraction; tail kept; least energy left | Twice, s | Lacking, s | SI-SDR of 16 interjections, dB |
|---|--:|--:|--:|
| None | 22.9 | 11.9 | 3.0 |
| 3; 0.6; 0.3 | 16.0 | 11.9 | 6.4 |
| **6; 0.6; 0.15** | 12.0 | 11.9 | 6.8 |
| 10; 0.5; 0.1 | 8.6 | 12.2 | 6.8 |
