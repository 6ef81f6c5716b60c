*Current.*

# What is inside a segment

## The problem
Segments held deflated PCM, so a lively room took 89 kB/s, and a year of 30 rooms 35 TB on each server. The clear signal was not stored at all, so transcripts could not use it.

## The options
`benchmarks/segments.py` records the segments of `lively` on virtual time (120 s, LibriSpeech), and packs them again in each way. Sizes include the labels.

| Sound is stored as | kB/s |
|---|--:|
| Deflated PCM | 88.6 |
| FLAC, one file for each stream of a segment | 59.1 |
| **The bytes that crossed the radio** | **33.1** |
| **Those, with the clear signal's** | **45.2** |
| Nothing: only labels, digests and summaries | 10.9 |

FLAC must spend bits on the codec's rounding noise, which the coded bytes only imply. Its merit is that any program can read it. The coded bytes need [a decoder that never changes](exact-decoder.md).
A writer decodes each frame before it drops the samples, and keeps them if they differ. That can happen when it rescues a frame that an older release published.
Old segments stay as they are, since their coded bytes are gone.

**The clear signal rides with its frame.** A stream of its own would have needed its own order, gaps and erasure. As one more field of the frame, it is erased and withheld by the same rule.
Keepers do not hold it, so a rescued frame has none, and its own sound stands in. Heads make it only while a meeting is open or a client asks.

## Export and `verify`
These are of the same segments, from memory, on one busy core. [The store's figures](../docs/internals/archive.md#the-store) include servers and the program's start.

| Times real time | `verify` | Export |
|---|--:|--:|
| Coded frames, decoded by numpy (three runs) | 117 to 190 | 40 to 60 |
| The gate leaves steady frames alone, tracks are written in runs, digests are checked once, and turns are found without reading FLAC back (two runs, not measured apart) | 141, 142 | 90, 105 |
| The native decoder (three runs) | 201 to 236 | 101 to 122 |

**Export misses the aim of 200.** That allows 40 µs a frame. Before the native decoder, half of the time was in reading pages, a sixth in mixing and FLAC, and the rest was spread over the stitcher, the gate and the provenance.
The next step would be to pass whole runs of frames through those, and not one frame at a time. It was not built.

## A wrong guess
The explorer's stub sound is all rumble, so it switched the decoder's high-pass filter off while a story ran. Frames were then stored by one decoder and read by another. Only the gateway's use of it is now replaced.
