# An export that can go to a client

**Problem.** Three people gave 14 files of 16 kHz FLAC under stream ids, with no timecode and a mix at -30 LUFS. Ten cues of ten were too long for a video.

**The layout.** Programs find `meeting-ID/STREAM.flac`, so that stays, and the client's folder lies within it. Naming the top folder by the title would have broken them.
`transcript.vtt` keeps names only as voices and true times, so its words are still only what was said. The client's subtitles have names in the text, and take turns.

**Loudness.** One pass measures power and peak for each 10 ms. The gain and the limiter are solved on those figures, and a second pass applies them. In the tests FFmpeg's `ebur128` agrees within 0.3 LU.
A knock 60 dB over the speech first put it 3.7 LU out. Starting from the usual level, and not the peak, left 2.5. The rest was the weighting filter's ringing, which the limiter removes, so a hop's power is now bounded by its peak.

## Speed
An hour of a lively room, from one real server, on two cores of a machine whose load was 50 to 190. Each is one run.

| | Wall, s | CPU, s | On the disk, GB |
|---|--:|--:|--:|
| The first version, beside another busy process | 103 | 98 | 3.1 |
| Now | 57 | 65 | 1.9 |
| Now, `--streams-only` | 40 | 44 | 0.4 |

The changes were not timed one by one: one gate for both signals, no decoding or hashing of muted clear frames, upsampling by a matrix product over the half seconds that have sound, holes for silence, FLAC's quickest level, four threads for the files, and a faster reader.

**It misses 200 times real time:** the streams take 82. That aim allows 5 ms for a second of sound. In a profile the reader took 4.2 and the layout 2.3, and most of the rest is the coding of nine FLAC files.
Inflating, parsing, decoding and hashing alone take 1.9. To get there, no Python may run for each frame, and silence must pass the FLAC coder by.

Through the proxy, on about one core, that hour took 136 to 178 s, with 5 s to send 3.7 GB. About 70 s were the transcript: that server had no store to keep lines in, and all the sound was read again for a stand-in recogniser.
An hour with a stored transcript was not timed through the proxy. The ZIP file is not compressed, so it is nine times as large as before; `files=streams` gives the former size.
